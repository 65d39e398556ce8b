# Seeds and mutants after the fixes

## New seeds

66,000 were run, of the 200,000 that were planned. They start 360,000,000 into each of the ten ranges and of seven pipelined ones, and at 5,860,000,000.
44,500 ran at 337ed92, 8,500 with the first version of the two fixes below, and 13,000 with the protocols of 7ea9134. **None lost a write, gave a wrong answer or panicked.** Three failed, all at 337ed92:

| Seed | What happened | |
|---|---|---|
| 2360002111 | A partition was refused after one lost disk. | [Fixed](a-cluster-is-whole-while-a-copy-still-counts-as-lost.md) |
| 100360000579 | A wait of 511 ms with no fault, and 519 ms at 7ea9134. | [Partly fixed](an-overdue-speculation-keeps-losing-deadlocks.md) |
| 1360003097 | A report waited 1,027 ms for a partial cut. | [Fixed](a-report-waits-twice-for-one-failure.md) |

With the protocols of 7ea9134, seeds 0 to 6,399 pass, [4733](an-old-transaction-waits-behind-chains-of-younger-ones.md) among them.

## A second run

160,000 more were run at 9a9a0a4: 20,000 from 470,000,000 into each of the first eight ranges. The last two, with splits and split counters, were left out. **None lost a write or gave a wrong answer.** These failed:

| Seed | What happened | |
|---|---|---|
| 1470007920 | A job on hot rows never ended. | [Fixed](a-last-agent-loops-on-a-forgotten-row.md) |
| 1470014167 | A lossy backup found its healthy primary silent, and took over. It knew that it was slow 0.7 s later, but was failed over only after 9.4 s, so a payment waited 9.8 s. The same at 337ed92. | [Fixed](a-lossy-backup-that-takes-over-keeps-its-partition.md) |
| 7470011089 | During a drain, a report got `Lost` from a partition whose replicas had just changed. | [Fixed](a-drained-nodes-last-commit-fails-a-report.md) |
| 7470008646 | The simulator itself panicked, as it ambushed a machine that had no node left. | It now strikes nobody then |

## A third run

70,000 more were run at 14844d3: 10,000 from 580,000,000 into each of the first seven ranges. **None lost a write or gave a wrong answer.**

Seed 5580008219 failed as stuck, and [the scenario was at fault](a-scenario-cuts-the-power-before-an-outcome-is-durable.md).

## A fourth run

With the protocols of e6a5a44, 20,000 were run from 690,000,000 into each range but 8, whose run was paused and then timed out: 180,000 in all. **One failed:** in 9690014645 [the feed's order is wrong](the-feed-disagrees-about-a-definition.md).
No seed has ever shown [the payment that was saved in part](a-deposed-coordinator-aborts-a-committed-payment.md), which the fault rig met once.

## Mutants

They were run between 337ed92 and 7ea9134. All 165 apply. The 9 that `rules.toml` excuses were not run, and the rest build. **150 were caught,** 11 of them only by stalling:
`withdrawal-saved`, `prepare-before-lending`, `keep-rows`, `checkpoint-whole`, `last-chunk-logged`, `deadlock-victim`, `fork-votes-kept`, `relearn`, `long-speculation`, `replicas-witness`, `tombstone`.

These 6 outlasted 400 seeds, and still need the full 20,000: `early-keeps-locks`, `image-saved`, `pause-participants`, `stamp-before`, `pin-term`, `early-catalog-recorded`.
`early-keeps-locks` and `image-saved` outlasted 2,500; the longer runs of the others did not finish.

`early-keeps-locks` and `stamp-before` once fell within four seeds. No check had been weakened: already in 0.2, their edits no longer removed their rules.
Since e05b6494 the branch that the first released must hold no lock anyway. Since fe4477f9 a pause takes a stamp of its own, so the second's `<` meant the same as `<=`.
With new edits both give wrong answers, at seeds 10 and 6000000001. So only the other four still need the long run.

### Again, at ee58cf27

All 157 that `rules.toml` did not excuse were run, with up to 5,000 seeds each, and 20,000 for the two that outlasted those. **156 were caught,** 10 of them only by stalling:
`tombstone`, `relearn`, `keep-rows`, `fork-votes-kept`, `image-saved`, `replicas-witness`, `deadlock-victim`, `prepare-before-lending`, `withdrawal-saved`, `long-speculation`.
`pin-term` fell to seed 6000002427, and `early-catalog-recorded` to 4000010040. `pause-participants` outlasts 20,000, so a directed test now guards its rule.
