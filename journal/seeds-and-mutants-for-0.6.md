# Seeds and mutants for 0.6

Ticketed cuts, carried blocks, readers that give way and the log handover had been merged with only about 80 new seeds run on them together.

## One command for all ranges

`make simulate-seeds` draws each seed's range and combination. In the `even` mix, a cold seed costs 1.5 CPU-seconds, a split 1.9, and one of two lost disks 0.15. So the default, `quick`, mix has mostly the cheap ranges.

| Mix | Ranges | Shards | Archive | Cold rows | CPU-seconds a seed |
|---|---|--:|--:|--:|--:|
| `quick` | 24% ordinary, 14% hot, 40% two disks, 7% directed tests, 15% all others | 10% | 10% | 3% | 0.14 to 0.2 |
| `even` | 20% ordinary, and 3% to 10% of each other | 30% | 25% | 15% | 0.36 to 0.56 |

The host had 30 to 290 runnable threads on 32 cores, and the higher figures are from the more crowded times.

## What the seeds found

The aim was 200,000. **Only 17,536 were run,** since the campaign got one to three cores.

| Code | Mix | From | Seeds | Failed |
|---|---|--:|--:|--:|
| 26b67543, with the race `EvictedBlocks` | `even` | 61,000,000 and 61,100,000 | 8,000 | 7 |
| With the first two fixes below | `even` | 61,200,000 | 2,036 | 0 |
| With all three | `even` | 62,000,000 | 1,200 | 0 |
| The same | `quick` | 63,000,000 | 2,700 | 0 |
| 133c3f9a | `quick` | 64,000,000 | 3,000 | 0 |
| 133c3f9a | `even` | 65,000,000 | 600 | 1 |

| Seeds | What happened | Now |
|---|---|---|
| 9061000990 | [The cluster counted as whole just before a replica marked its disk](bugs/two-seeds-wait-for-an-operator.md), so one lost disk stopped two partitions | Fixed |
| 2005961101954, 2405961003279 | The cluster said that it would survive a machine's loss while a new backup replica lacked files of cold rows. That loss then stalled reads. The first was traced, and the second has the same scenario | Fixed: such a partition counts as exposed |
| 1300061003615, and 805800000259 in a hunt for mutants | A restored cluster wrote to the gateway of a block that its original had been carrying. The earlier fix only stopped the poll for orphans, and its branch was aborted no sooner for it | Fixed: such branches are aborted as the term begins. The second seed still restores one, and passes |
| 1205061100591, 805061102340 | A replica lacked a record after its mark, just after an accepted loss | The check was wrong: it went by the archive from before the loss. It now goes by that since |
| 2000061000729 | A move had not ended after 60 s, with cold rows, chunks of 40 bytes, a delay of 8 ms and shards that stall for 0.2 s | Not traced |
| 1709065000200, at 133c3f9a | A node still had a file of cold rows 90 s after the tables were dropped | Not traced |

None lost a commit or gave a client a wrong answer. Archived races now end with restores too, and 2 of 53 seeds of `CarriedBlocks` restored a carried block.

## Mutants

430 of the 440 were run on 26b67543, most with at most 300 seeds or 25 CPU-seconds, and then some for 70 more. That took about 7,000 CPU-seconds with the builds.
419 were caught, and `drain` is excused. `carried-foreign` was rewritten with its fix, and its test fails on the code from before that.

**These nine were not caught** in that time. The runner would give each 20,000 seeds, at 0.2 to 0.4 CPU-seconds a seed.

| Mutant | Seeds | Stalls |
|---|--:|--:|
| `handover-one-checkpoint` | 233 | 4 |
| `handover-keeps-log` | 349 | 2 |
| `half-as-acknowledgement` | 426 | 0 |
| `archive-checkpoint-without-rows`, `archive-snapshot-reach` | 369, 357 | 0 |
| `pipelined-only-if-written` | 363 | 0 |
| `early-catalog-recorded`, `held-catalog-validated`, `undecided` | 293, 286, 281 | 0 |

Not run: the six that need builds of their own (`lock-ranges`, `escrow-slack-divided`, `lineage-remembered`, `pin-term`, `pending-writers`, `draw-confirmed`), and four that came later.

- `pause-agents`, `pause-timeout` and `group-paused` need one node's clock to be ahead. Otherwise the stray commit is below the cut's timestamp, and the pins take it in. Each now has a directed test that moves a clock.
- The directed tests ran in 3% of the ordinary seeds each. In their own range, `unchanged` falls in 10 seeds and `keep-notes` in 33, where both had outlasted 300.
- The race `DeposedBetweenReads` caught `own-reads-current` in 1 seed of 24, since its gateway heard of the failover. Now it does in 6 of 8.
- `DelayedStamps` no longer caught `deadline-handed-over`, since impatient clients canceled its block. Without them it does in 5 seeds of 9.
- `pin-confirmed` falls in 3 of 6 seeds of `DeposedReadPartition`.
- `readers-confirm` has the new race `DeposedReadPartition`, and evictions have `EvictedBlocks`.
- The runner took a name that matches two tests for a failure, and looked for the test of `one-borrower` in the wrong crate.

## A second run

Nearly all of these seeds were of the quick mix. On a quiet host, 32 cores ran about 200 a second.

| Code | First seed | Seeds | Failed |
|---|--:|--:|--:|
| About 133c3f9a | 70,000,000 | 28,000 | 0 |
| 1172debe | 71,000,000 | 42,000 | 2 |
| b0de5a0b, whose two protocol crates are the release's | 72,000,000 | 41,000 | 1 |

None of the three is fixed. The first two fail at b0de5a0b too.

| Seed | What happened | Cause, by its trace |
|---|---|---|
| 5571083032 | Two disks from a rehearsal were let in, beside an original that had never committed | The two good nodes shared a machine, and one machine's denial does not stand. That is a limit of the fault model. The scenario is wrong to count good nodes, and not machines |
| 1603071072619 | With cold rows, one transaction got `Unreadable` after a disk was damaged | No node had the file, but the partition became whole without it, and every row was read at the end. So a merge had probably replaced it, and the read had an older view |
| 408072033329 | 12 moves were left after 60 s | The partitions were still doubling, to 32, on stalling shards |

Another 74,000 seeds then ran at b0de5a0b, from 73,000,000. Five failed, and none is traced or fixed.

| Seed | What happened |
|---|---|
| 5573161798 | **Old rows were served.** Three of six machines were off, the arbiter among them, and then both replicas lost their disks |
| 805573072309 | A rehearsal's disk was let in. Two of its four nodes share a machine, as in the seed above |
| 103573080505, 805973152508 | One partition was not whole after 60 s |
| 400073180203 | A client waited 520 ms for a move, where 500 are allowed |

At b0de5a0b the nine mutants that had not been caught ran for up to 4,000 seeds, and eight fell. **`early-catalog-recorded` survived.** It once took 10,040 seeds.
`carried-foreign` and the four later mutants were each caught by a test. The six that need builds of their own were still not run.
