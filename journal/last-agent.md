# Hot rows that escrow cannot serve

**The problem.** Escrow made one spelling of the settlement row fast. With `updated_at = now()` on it, 16 nodes did 17,400 tx/s
instead of 158,000; with `FOR UPDATE` or a stored running balance, 3,300. Its lock was held across two round trips, whatever the nodes' speed.

## Options

| Design | What we found |
|---|---|
| Early lock release | Readers of undecided data abort in cascades. In a model of 200 nodes it served 16% of a running balance. Not built. |
| Batching at the row: the holder runs its waiters' jobs and commits them at once | Built first, and [tuned](shared-commits.md); last seen at `51f7399`. It helps only transactions that *start* at the hot row. It gave the figures above, and fell from 180 to 3 transfers a second when the RTT jumped to 50 ms. |
| **Last-agent commit**: everything else prepares, and the hot row's partition runs the job again and decides | The lock is held for one run of the job, and never across the network. |

| | Batching | Last agent |
|---|---:|---:|
| 16 nodes on one machine, flat out, tx/s: `touched` | 17,400 | 125,000 |
| `for-update` | 3,300 | 129,000 |
| `running-balance` | 3,300 | 134,000 |
| `counter-stored` | 983 | 25,500 |
| 12 simulated machines, `touched`, cross-shard p50 / p99 in ms | 798 / 4,017 | 25 / 74 |

Those on one machine are single runs on a busy host; [the benchmarks](../docs/reference/benchmarks.md) have the later ones. The price is a second run
of the job, and a commit tree that is one level deeper.

## Two hot rows, and households

One agent cannot own both rows, so the other is *lent* to it: attempts with the same agent share its lock. Getting groups of rows to agree
on an agent took five tries, each found by the 200-node simulation or a 40-node excerpt of it.

1. **The hottest of an attempt's own rows.** A household of four wallets then has three agents, and each row is lent to each in turn.
   Granting a whole mode at once, as a phase-fair lock does, raised that from 1.16 to 1.88 commits a round trip. Not enough.
2. **Follow the row's present borrower,** even if the attempt has no row there. With votes that can be withdrawn, a ring of hot rows went
   from 4.5 to 16 commits a round trip. But at 200 nodes a borrower spread like an epidemic: group fares chain all households together, and five
   partitions were asked to decide for dozens of them. There were 5.8 million deadlock probes a second. Our first guess, that merchants were the bridge, was wrong.
3. **Follow only regular partners,** those that a row has been used with several times. The storm ended.
4. **Take loans without waiting, or else in order.** Two agents that waited for each other's loans deadlocked faster than probes could find it.
   A first try asks for all at once and waits for none; a retry asks one at a time.
5. **Keep that order still.** Some households still stuck. A wallet's count hovered at the bound between two ranks, so attempts disagreed
   about the order. With hysteresis, the p99 of transfers in five seeds went from 162–1,584 ms to 126–175. And an agent now locks its own hot rows before the borrowed
   ones, or such a deadlock lost one victim a round trip.

## What is not served

A hot value that chooses another partition's key makes the second run diverge. The row then goes back to ordinary locks. Interactive
transactions hold their locks across round trips, as in PostgreSQL.
