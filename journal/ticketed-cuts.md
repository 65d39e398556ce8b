# Cuts that pause nobody

## The problem

[A cut](snapshot-cuts.md) held commits, with their locks, until the slowest node had answered. On 200 machines, a tenth of them badly stolen, one report and ten reads of the hot account a second
paused a quarter of all commits for 70 to 200 ms. Only 0.3 of 1.6 cuts a second were usable, so readers were resent and piled up, and the cluster collapsed. Without readers it held 220,000 a second.

## Options

| Option | Against |
|---|---|
| Bound the length and the share of pauses | A pause that is shorter than the slowest round trip spoils the cut, so readers starve |
| A mark on messages, as Chandy and Lamport have | Not strict. A commit after the mark is acknowledged, and its client writes on a node that has not heard |
| That, and hold back the acknowledgements | Frees the locks, but payments still wait for the slowest node |
| Pause the slow nodes first | Which are slow changes by the millisecond |
| Each node pauses around an agreed time | Safety would rest on the rates of clocks |
| **Commits take tickets in place of waiting, and the cut is a stamp of the oracle** | Needs the oracle. A commit without events waits one trip under its locks. Pins copy what is written meanwhile |

With a feed or an archive nearly every commit has its ticket already, so the cut costs it no wait. Nor does such a cut outdate anybody's ticket, as a pause does.
The argument is in [`ticketed.rs`](../crates/transaction/src/snapshot/ticketed.rs). A group's stamps never lie on both sides: a clock that knows of a generation above the cut is above it.

The plain pause stays for up to 20 nodes while it is quick, for a slot's first snapshot, and when the oracle does not answer.

One more fault showed on reading. A cut that lacked any partition served nobody, so a report kept the hot row's readers waiting while any partition moved. Each request is now judged by its own partitions.

## Measured

The scale simulator, `--nodes 60 --zones 3 --variant production --archive --clients 200 --riders 60000 --median-steal 15 --max-steal 60 --timeout-ms 1500 --seconds 5 --no-drain --seed 1`.
One seed, at 66,000 transactions a second. Neither side has the later changes to tickets and link gaps.

| | Pauses | Tickets |
|---|--:|--:|
| Commits paused, a second | 6,903 | 0 |
| Commits that waited for a ticket | 43,617 | 13,070 |
| That fell back to the oracle's stamp | 2,249 | 7 |
| Cuts, usable of begun | 5 of 5.5 | 8.5 of 8.5 |
| Cross-shard p50 / p99, ms | 57 / 230 | 48 / 131 |
| A read of the hot account, p50 / worst | 257 / 499 | 149 / 206 |
| A report, p50 / worst | 488 / 704 | 268 / 271 |

Without a feed or an archive it has not been timed.

## Checked

[The model](../crates/simulator/tests/cuts/ticketed.rs) has a counterexample for each of its seven rules. It has two writers, and held once with three, in 7.3 million states. It has no locks or failovers.
A quarter of the simulator's nodes lead ticketed cuts, and all do after a spoilt or slow one, which makes about a third of the cuts in the seeds of snapshots.

At first the leader always waited 0.5 s for a silent node. In seed 1607000000004 that node had been restarted and had lost the message, so a reader missed the limit for a kill.
The wait now follows what the slowest node usually takes. The figures above are from before that.

## Left

- A reader waits two or three round trips to the slowest node. Cuts could overlap, but flushes and moves need a moment without a paused pin.
- A report needs every partition to keep its term from its pin until that is confirmed. Among dozens of failovers a second, none finishes.
- A commit without events could use the ticket from its beginning, as one with events does.
