# A restore into an outage of the archive is early or late

## How it showed

One node's clock is an hour fast, and is mended while the archive cannot be reached. `--as-of` the middle of that outage gave 0 payments, where clients had seen 582 to 1,390.
If the clock was fast again by the end, it gave 2,568 for 598 to 1,421, and printed the time that was asked. That would restore the very `DELETE` that was to be undone.

## Cause

A node read its time of day beside the hybrid clock only as it made a segment, and it makes none while the last is stuck. Between two readings the clock was taken to keep the lesser of its two leads.
But after a fast clock it stands still, so it can be anywhere between them.

## The fix

| Option | Against |
|---|---|
| Print the earlier time, [as before](a-restore-names-a-later-time-than-it-has.md) | The instant still cannot be had, and the late case is not seen |
| Keep a dragged clock running at the pace of time | It would never come back to the time of day, and would keep outdating tickets |
| Log the readings as records | Ten more writes a second on an idle node |
| **Read ten times a second, apart from the rounds** | Readings die with their process |

No lead is now assumed between readings, so an estimate is never late. If it may be over a second early, as when no node was running, the time is refused and the nearest two are named.
Each reading also raises the node's idle shards to the last one. Otherwise a commit on such a shard could have a clock from long before.

A time used to need half of the nodes within 2 s of it, so three clocks that were 3 s apart refused every time. It now needs only to be the median.

## What is left

- While the network is split, clocks that stand still count apart on the two sides, and no one reading is the same time on both.
- A clock that goes wrong and comes right wholly within an outage of the archive is not seen if every node has also restarted by its end.

Either gives a consistent instant, but from elsewhere within that split or outage.

## Tests and cost

`an_instant_in_an_outage_is_not_early_after_a_fast_clock` and its neighbour in `crates/server/tests/archive/faults.rs` gave the figures above. Each shard is asked ten times a second, and a segment has about 170 more bytes.
