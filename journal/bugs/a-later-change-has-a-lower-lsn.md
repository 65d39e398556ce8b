# A row's later change had a lower LSN

## How it showed
One transaction charged a fee to 5,000 accounts and then paid them interest. A warehouse that keeps, for each key, the change with the highest LSN was left with the balances from before the interest.

## Cause
An LSN is a commit timestamp, with room for 4,094 rows in each microsecond. A bigger transaction went on in the microsecond before, and then the one before that. Those LSNs could also be other transactions'.

## Options
Debezium resumes within a transaction by the LSN of the last row that it stored. So a row's LSN must be its own, and the same from whichever position the stream starts. None but the last was built.

| Option | Against |
|---|---|
| The rows after 4,094 share one LSN | Debezium would skip them when it resumes among them |
| Count on from the previous commit in the stream | Depends on where the stream started, and there may be only a microsecond between the two |
| The reader counts the rows first, and starts that far back | Reads a big transaction twice, and still overlaps the commits just before it |
| More bits for rows | Changes every stored position, and 64 bits have none to spare |
| **The oracle sets microseconds aside** | The coordinator must know how many events there are |

## Fix
A branch counts its events, and says how many in its answer if they are over 16. Whoever decides asks the oracle for a power of two of microseconds that holds them all, at 8,192 each.
The exponent goes in the timestamp's low bits, which the oracle had left at zero (`transaction/src/feed/width.rs`). So a reader knows where to start from the timestamp alone, and commit LSNs and stored positions mean what they did.

A commit from before cluster version 4 has no exponent, and keeps its old numbering. A new one would make a consumer that had stored a row's LSN skip other rows.

## Test
`each_change_has_a_higher_lsn_than_the_last_and_keeps_it` in `server/tests/feed.rs`, which fails without the fix, and the boundaries in `feed/lsn.rs`.

## Cost
A payment sends what it did, and counts its events. A transaction of a million rows moves the oracle's clock on by 128 microseconds. Past 2^30 rows in one transaction, the rest share the last LSN.

## Attack
The simulator now checks every commit in the feed: its events fit its width, and its microseconds are its own. The race `DelayedStamps` sends commits with one event too many for a microsecond, and catches three mutants.
The counts through shares and last agents were only read, and no hole was found.
A unit test numbered 12,287 rows under the highest tie, which now means a width with room for 12,286. It now tries the ties on both sides of the widths.
