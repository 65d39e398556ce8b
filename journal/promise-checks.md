# Checks of the promises

Each run is held against [the list of 75 promises](promise-list.md), by someone who wrote none of the fixes.

## be5fe08, after the first fixes

A release build, on 32 cores that other work kept at a load of 60 to 150. Safety verdicts count in full. Most waits could not be judged.

**No write was lost or repeated, no answer was wrong, and no node crashed. One wait broke its promise (39).**

| What was run | Result |
|---|---|
| `tests/faults/run -j 3 --seed 27183`: 12 plans, 112 acts, 903,100 acknowledged transactions | All 15 safety verdicts held. `wait:slow-machine-later` broke, and five more waits are unsure. The judge noticed its eight lies. |
| `moves` and `neighbours` with seed 27184, since failovers had kept most of their acts from being judged | Safety, `wait:move` and every `no-error` held. `wait:neighbour` is unsure. |
| `outages --acts 'clock-jump clock-jump clock-jump kill' --seconds 70 --seed 27185`, since the first seed set no clock forward | Safety held, with expiry and the feed beside clocks up to a day off either way. |
| The 247 cases that showed the bugs of f939824 | All pass, 19 of them by refusing with 0A000. |
| Random concurrent SQL and DDL, mostly with faults, and audits after each kill: seeds 31401 to 31409, 30 s each | No panic, XX000, hang or failed audit. |
| Random changes of schema in open transactions: seeds 31411 to 31414, 60 s each, 18,839 commits | The same. |

| Verdict | Promises |
|---|---|
| **Broken** | 39 |
| **Unsure**, which is no pass | 34, 35, 36, 49, 50, 51, 52, and 54 but for the index being complete |
| Held in the rig, and in their cases if they have any | 1–23, 26–30, 33, 37, 38, 41, 43–46, 56, 60–62, 64–66, 68–70 |
| Their cases pass; the rig does not try them | 24, 47, 48, 55, 57, 59, 67, 71 |
| What was run passes, but the project's own pages admit a remainder | 31 and 32 ([known-2](bugs/known-2-two-old-disks-and-a-paused-witness.md)), 58 ([known-5](bugs/known-5-portals-and-backups-pass-the-memory-limit.md)), 63 ([schema-3](bugs/schema-3-one-transaction-ends-every-slot.md)), 73 (the differences in [sql.md](../docs/sql.md)) |
| Not judged | 25 and 42, which are tried by hand; 40, 53 and 75, which need idle or real machines; 72 and 74, whose `make` targets were not run |

- **39.** With one node held to 60 kB a second, payments on the others still waited 5.4 and 7.1 s after the fifth second, and a report 7.8 s; the controls were 0.6 to 1.3 s.
  All five nodes had found themselves short of CPU, and only a quick node acts. So the narrow one was never failed over as slow, and lost its roles a few at a time, as silent, over 11 s.
  To tell whether that is new, the act was played three more times on this build and on f939824, at a lower load. Both kept the promise. The breach stands: a saturated cluster does not shed a slow machine.
- **49.** Beside five changes of other tables a second, the longest waits were often three to five times their controls: up to 1.2 s for a payment, and 1.9 s for the ledger (seeds 27184 and 27186). Not traced. It needs an idle machine.
- **54.** Creating and dropping an index on the payments gave 40P01 to 11 and 20 blocks in about 8 s, though they wrote only rows of their own. It did so at f939824 too, and the rig does not count it.
- **45, 46 and 48.** With seed 27183, nodes that were short of CPU were failed over as slow during most moves, which cost open blocks 40001. The rig does not judge such moves. The eight acts of seed 27184 had no failover and no error.
- The checker's load ends on time, and on this machine several plans outlasted it. Their last acts had only the rig's own clients. No disk was damaged (27), and the statements of 26 were not tried by hand again.

### The tests that were changed

Every line that was removed or changed since f939824 in the test suites, the checker, both simulators and the `Makefile` was looked over. Four checks became weaker.

| Check | How | Since |
|---|---|---|
| Waits in moves, in the simulator | A wait that spanned the first move was timed as two, so a second could pass for 500 ms. | Undone by e68616b. |
| Rows left over | A partition may pass 4,000 bytes, if all but 500 are replies that the product itself calls kept. | Accepted: it is narrow, and any other leak still fails. |
| The model of epochs | With `--two-disks`, or after two overlapping faults, any refusal passes. It used to need both replicas struck, or two nodes lost. Safety is checked as before, but not that a recovery succeeds where it can. | Open at e68616b. |
| The simulator's onlookers | Three seeds in four run with none, and the product has six. That is stricter on safety, but those seeds do not time the real recovery. | Open at e68616b. |

The rest are as strict or stricter. `answers.txt` was made again from the code of f939824, and its 1,685 lines are equal. It cannot see how a stored expression is bound.
All 145 mutants fit the code; they were not run. The case of a big transaction that ends every slot passes as it was written, and so does a copy that allows the transaction to be refused.

Three older changes were judged too.

- **648e296 is weaker, over little.** It waits for an index's size where it used to demand it at once, so an index that is completed late would pass. The checker's `backfill` covers that.
  It also runs `cluster wait` after `cluster add`, so two tests no longer show that `cluster add` waits for its splits, as `docs/operations.md` says it does.
- **391520a made storms lighter**, with splits at 20,000 bytes in place of 5,000, and gave no reason. With 5,000 again, 599 of 600 seeds from 8,000,100,000 pass. The other fails at either size, on a
  row of first epochs that 3cb5dd4 has since removed. So it hid nothing that those seeds find.
- **00d606c is as strict.** The fuzzer's `query` prepares a statement before it runs it, and its assertions are the same.
