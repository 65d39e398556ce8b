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

| Seeds | What happened | Now |
|---|---|---|
| 9061000990 | [The cluster counted as whole just before a replica marked its disk](bugs/two-seeds-wait-for-an-operator.md), so one lost disk stopped two partitions | Fixed |
| 2005961101954, 2405961003279 | The cluster said that it would survive a machine's loss while a new backup replica lacked files of cold rows. That loss then stalled reads. The first was traced, and the second has the same scenario | Fixed: such a partition counts as exposed |
| 1300061003615 | A restored cluster wrote to the gateway of a block that its original had been carrying. The earlier fix only stopped the poll for orphans, and its branch was aborted no sooner for it | Fixed: such branches are aborted as the term begins |
| 1205061100591, 805061102340 | A replica lacked a record after its mark, just after an accepted loss | The check was wrong: it went by the archive from before the loss. It now goes by that since |
| 2000061000729 | A move had not ended after 60 s, with cold rows, chunks of 40 bytes, a delay of 8 ms and shards that stall for 0.2 s | Not traced |

None lost a commit or gave a client a wrong answer. Archived races now end with restores too, and one `CarriedBlocks` seed in twelve restores a carried block.

## Mutants

- `pause-agents`, `pause-timeout` and `group-paused` need one node's clock to be ahead. Otherwise the stray commit is below the cut's timestamp, and the pins take it in. Each now has a directed test that moves a clock.
- The directed tests ran in 3% of the ordinary seeds each. In their own range, `unchanged` falls in 10 seeds and `keep-notes` in 33, where both had outlasted 300.
- The race `DeposedBetweenReads` caught `own-reads-current` in 1 seed of 24, since its gateway heard of the failover. Now it does in 6 of 8.
- `readers-confirm` has the new race `DeposedReadPartition`, and evictions have `EvictedBlocks`.
- The runner took a name that matches two tests for a failure, and looked for the test of `one-borrower` in the wrong crate.
