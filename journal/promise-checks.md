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
| What was run passes, but the project's own pages admit a remainder | 31 and 32 ([known-2](bugs/known-2-two-old-disks-and-a-paused-witness.md)), 58 ([known-5](bugs/known-5-portals-and-backups-pass-the-memory-limit.md)), 63 ([schema-3](bugs/schema-3-one-transaction-ends-every-slot.md)), 73 (the differences in [sql.md](../docs/using/sql.md)) |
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
All 145 mutants fit the code; they were not run. The case of a big transaction that ends every slot passed only in a copy that allows the transaction to be refused. As it was written, it passes since [a later fix](bugs/a-big-transaction-that-no-slot-reads-is-refused.md).

Three older changes were judged too.

- **648e296 is weaker, over little.** It waits for an index's size where it used to demand it at once, so an index that is completed late would pass. The checker's `backfill` covers that.
  It also runs `cluster wait` after `cluster add`, so two tests no longer show that `cluster add` waits for its splits, as `docs/operating/install.md` says it does.
- **391520a made storms lighter**, with splits at 20,000 bytes in place of 5,000, and gave no reason. With 5,000 again, 599 of 600 seeds from 8,000,100,000 pass. The other fails at either size, on a
  row of first epochs that 3cb5dd4 has since removed. So it hid nothing that those seeds find.
- **00d606c is as strict.** The fuzzer's `query` prepares a statement before it runs it, and its assertions are the same.

## f70581f, after the last fixes

A release build, on 32 cores that the full CI and these runs kept at a load of 16 to 80. Nothing was run twice.

**In the rig no write was lost or repeated, no query was answered wrongly, and no node crashed. The feed's order broke its promise (65), and the known issues break twelve more.**

| What was run | Result |
|---|---|
| `tests/faults/run -j 3 --seed 57721`: 12 plans, 123 acts, 1,776,156 acknowledged transactions | 14 of 15 safety verdicts held, and `feed-in-real-order` broke. Every `no-error` and three waits held; four waits are unsure. The judge noticed its eight lies. |
| `outages --acts 'clock-jump clock-jump clock-jump kill' --seconds 70 --seed 57722`, since the first seed put the feed beside a jump of only 2 s | All held, with clocks up to a day off either way. |
| The 247 cases that showed the bugs of f939824 | All pass, 19 of them by refusing with 0A000. |
| Random concurrent SQL and DDL, with audits after each kill: seeds 57731 and 57732, 30 s each | No panic, XX000, hang or failed audit. |
| Random changes of schema in open transactions: seeds 57741 and 57742, 60 s each, 10,859 commits | The same. |
| `tests/known-issues/run` | All 18 show. |

| Verdict | Promises |
|---|---|
| **Broken** in the rig | 65, and 54 but for the index being complete |
| **Broken** by a case of the [known issues](../docs/reference/known-issues.md), though the rig held | 10 and 30 (a name that is hidden), 27 (a rehearsal's snapshot), 31 and 32 (two old disks of three), 42 (a drained node), 50 (a waiting scan), 63 (a lost slot does not show), 71, 73, 74 |
| **Unsure**, which is no pass | 34, 35, 36, 45, 49, 51, 52 |
| What was run passes, but the known issues admit a remainder | 9, 26, 38, 39, 43, 44, 48, 58, 59, 66, 67 |
| Held in the rig, and in their cases if they have any | 1–8, 11–23, 28, 29, 33, 37, 41, 46, 56, 60–62, 64, 68–70 |
| Their cases pass; the rig does not try them | 24, 47, 55, 57 |
| Not judged | 25, which is tried by hand; 40, 53 and 75, which need idle or real machines; 72, whose `make` target was not part of this run |

- **65.** In `shares`, with right clocks, 4 runs among 66,109 commits were fed in an order that a reader contradicts. No commit was fed before one that had been acknowledged before it began, and conflicts
  between writers were in order. `docs/concepts/promises.md` exempts this, as PostgreSQL does, but the list and `docs/operating/install.md` promise a serial order. At f70581f it is not among the known issues.
  The count may be low: the checker no longer counts a contradiction that rests on when a reader began.
- **34 to 36.** `one-machine`, `three`, `schema` and `big` held, with 0.8 s at most. In `shares` one wait was 1.2 s under a one-way cut, against a control of 0.19 s; it was not traced. In `tls` the ledger waited up to 1.5 s, against 1.0 s.
- **45.** `moves` held, with 0.21 s at most. Only the ledger in `tls` passed the limit, with 1.5 s against that same control.
- **49, 51 and 52.** Only the ledger passed 0.5 s: 0.60 s beside changes of a role and 0.58 s beside bulk writes, against a control of 0.43 s.
- **54.** Eight blocks got 40P01 beside indexes on the payments.
- **27.** In its case the acknowledged rows got no answer in 15 s. Whether they were gone was not seen.
- **39** held this time. Nothing has changed for a cluster that is short of CPU everywhere. No disk was damaged, and the statements of 26 were not tried by hand.

### The tests that were changed

Every line that was removed or changed since be5fe08 in the test suites, the checker, the simulator, its model and its mutants was read. One check became slightly weaker.

| Check | Judgement |
|---|---|
| The model of epochs | Closed by 9f3ed39. A refusal now passes only if two nodes of one epoch have bad disks or are lost, or a lone copy may be gone. That is wider than at f939824, as [durability-1](bugs/durability-1-two-empty-disks-serve-old-rows.md) requires. |
| The simulator's onlookers | Closed by 9f3ed39. Three seeds in four have the product's six. The mutants `witness`, `witness-logged`, `all-answer`, `no-good-copy`, `onlookers` and `new-logs-forget` were run, and are still caught. |
| The mutant `witness` | **Weaker, over little.** It now zeroes the witnessed position, which takes out every use of it. No mutant takes out the test for a stale log alone. |
| The mutant `borrowed-locked` | As strict. It takes out the same lock, and was run and caught. |
| The new mutant `move-spares-blocks` | It is excused, so the simulator does not guard that rule. The excuse is true: with its edit, two tests of `transaction/src/tests/moves.rs` fail. |
| The unit test in `admission.rs` | As strict: the same 48 slots and the same wait, and one more assertion. |
| `protocol/faults.rs`, at the catalog in the simple protocol | As strict, by reading. The old messages awaited an answer that PostgreSQL does not send. The same write meets the same wait within one `Query`, and the assertions are unchanged. |
| `silent_callers_do_not_keep_the_health_checks_out` | As strict. It looks at connection 460 in place of 400, which the old code gave up in the same round. |

The rest are as strict or stricter. All 149 mutants fit the code; only the seven above were run in the simulator.

## c5325f7, after the fixes of the known issues

A release build, on 32 cores that other work kept at a load of 90 to 260. With no fault, payments waited up to 0.3 to 2.7 s, by the plan. Safety verdicts count in full; most waits could not be judged.
No plan was run again for a better verdict.

**No write was lost or repeated, no query was answered wrongly, the feed kept a serial order, and no node crashed. Two waits broke their promises (39 and 54), and one old case did not pass.**

| What was run | Result |
|---|---|
| `tests/faults/run -j 4 --seed 14142`: 12 plans, 111 acts, 570,496 acknowledged transactions | All 15 safety verdicts and every `no-error` held. `wait:slow-machine-later` and `wait:own-table` broke, and the other five waits are unsure. The judge noticed its eight lies. |
| `outages --acts 'clock-jump clock-jump clock-jump kill' --seconds 70 --seed 14143`, since the first seed put the feed beside a jump of only 2 s | Safety held, with clocks a minute off either way. |
| The 247 cases that showed the bugs of f939824 | 246 pass, 16 of them by refusing with 0A000. The big transaction of promises-7 gets 54000, as it does at 8ff0e85. That case passes on a debug build of 8dbd099, which has [its fix](bugs/a-big-transaction-that-no-slot-reads-is-refused.md). |
| The acts that broke their waits, on 8ff0e85 with seed 14142 | They break there too, so neither breach is new. |
| `one-machine --acts 'pause pause' --seconds 45 --seed 14144`, on both builds at once | Safety held. Both took about 40 s to be whole after the first pause. |

| Verdict | Promises |
|---|---|
| **Broken** in the rig | 39, and 54 but for the index being complete |
| **Broken** by its case, and fixed since | 63, in that a big transaction that no slot reads was refused. The rig's `feed` held |
| **Broken** by the [known issues](../docs/reference/known-issues.md), whose cases were not run here | 10 and 30 (an object that was missing), 31 and 32 (two old disks), 49 (a change in doubt), 59 (a restored trigger), 71, 73 |
| **Unsure**, which is no pass | 34, 35, 36, 45, 46, 50, 51, 52 |
| What was run passes, but the known issues admit a remainder | 38, 41, 43, 44, 48, 58 |
| Held in the rig, and in their cases if they have any | 1–9, 11–23, 26–29, 33, 37, 56, 60–62, 64–66, 68–70 |
| Their cases pass; the rig does not try them | 24, 47, 55, 57, 67 |
| Not judged | 25 and 42, which are tried by hand; 40, 53 and 75, which need idle or real machines; 72 and 74, whose `make` targets were not run |

- **39.** All nodes were short of CPU. In `slow-machine` the one that lost 15% of its packets was never failed over as slow, and lost only six roles, as silent, after 11 s. Payments on the others waited up to 4.3 s
  after the fifth second, against a control of 0.84 s. Beside the narrow link a report waited 7.4 s, against 1.3 s, and in `three` the checker's load 4.1 s, against 1.0 s.
  So [the fix for a starved cluster](bugs/promises-39-a-starved-cluster-keeps-a-slow-machine.md) is not enough at this load. In `tls`, where the controls were no better, the same loss cost 0.24 s at most after the fifth second.
- **54.** Beside indexes on the payments, a payment waited 3.6 s against a control of 0.63 s, and the ledger 13.2 s against 3.7 s. It was not traced. No block got 40P01; at 8ff0e85 40 did, and payments waited 6.1 s.
- **44** held narrowly. The cluster took about 70 s of its 90 to be whole after a pause of 3 s, and about 60 s after an outage with an empty disk.
- **46.** No judged move cost an error. But nodes were failed over during the only drain and its restart, so those were not judged, and two blocks got 40001.
- The checker's load ends on time, and most plans outlasted it. In `one-machine` and `outages` most acts had only the rig's own clients. No disk was damaged (27), and the statements of 26 were not tried by hand.

### The rig and the checker

Every change to them since 8ff0e85 was read. They are as strict or stricter; plans, acts and limits are unchanged.

| Change | Judgement |
|---|---|
| The feed's order | Stricter. One graph now has the writers' conflicts, the readers' and real time, and any cycle is a breach. The judge calls that `feed-in-real-order`, so a misordering of writers has moved there from `feed`. |
| `two-disks` | Stricter. It no longer skips old disks with the third of three nodes away. Elsewhere it removes the copy's file `place`, so that the witnesses must still be what notices. |
| Where the rig finds `wire.py` | The file is the same. |

## The tests that were changed with the fixes for copied logs

A second reading of 098cda2b, 479a96d2, 198d09ec and 7c88aabf. The last two only add tests.

| Check | Judgement |
|---|---|
| `a_disk_snapshot_from_a_rehearsal_is_refused` | As strict. Opening the log once makes the copies the originals, so the node still cannot tell, and the histories must. Without that the test would have become one of copied files. Its assertions are unchanged. |
| The cases `two-old-disks-on-three-machines` and `a-rehearsed-snapshot-waits-for-an-operator` | As strict. A voided stamp leaves the node knowing what it knew before. Both were run, and still show their issues. |
| The mutant `onlookers` | **Was weaker.** It now takes out the roll call too. Its old edit survived 600 seeds and every test of the replication crate, so nothing guarded the wait for the onlookers. That edit is back as `onlookers-in-full`, excused, and one more assertion in `a_position_in_an_unknown_epoch_is_enough_to_refuse` fails with it. `onlookers` and `roll-call` were run, and are caught. |
| The simulator's two disks with the third node away | Stricter in its faults. The new branch, about three in ten of the seeds that have the machines for it, signs only partition 0 and lets its clients finish first, by reading. |

On real processes, none of these gave a false alarm or lost a row: kills before each of the first 29 syncs, renames and deletions of the log's files on one node and on three, and before each of the first 39 syncs and renames while
three copies become a new cluster; times of birth that come and go; overlayfs; clocks that are days off; `chown`; copies of one node at a time; a whole cluster renamed, copied or moved to tmpfs, at new addresses;
and upgrades from 0.2 and back with copies between. Nor did damage to one log of two or three, in eight ways. Four bugs were found: [overwritten logs](bugs/logs-that-are-overwritten-in-place-are-served.md),
[a log that is copied alone](bugs/a-log-that-is-copied-alone-passes-for-a-move.md), [lost births](bugs/lost-births-pass-for-lost-disks.md) and [a damaged seal](bugs/a-damaged-seal-hides-a-damaged-tail.md). No real power cut was tried.

A third reading, of dcf8c66d, ea69ee09 and 0425ccef, found that the mutant `onlookers-in-full` is the old edit in effect, and that the added assertion fails with it. The other assertions are unchanged.
No false alarm came of kills with a node away, of changes to 0.2 and back, or of cold restores of one, two and three nodes, in place or of `log` alone. With every sync of the manifest or its directory taking 5 s,
no commit took over 53 ms during or after a failover. A full disk showed [one bug](bugs/a-stamp-stops-a-node-on-a-full-disk.md).

## The tests that were changed with the seal's two slots, and with backups of triggers

They were read and run by someone who did not change them.

| Change | Judgement |
|---|---|
| 66d6490f, the case `a-lone-log-loses-its-tail-and-its-seal` | Sound. Its old form, with a zeroed seal, no longer shows, and a test of the log guards that. The new form deletes the seal, has the same verdict, and shows. It did not cover [a wiped slot](bugs/a-wiped-slot-hides-a-wiped-tail.md). |
| 543b20ef, two cases replaced | Sound. What each showed is now a passing test, and each new case shows what is left. |
| 543b20ef and 0e5939a8, `awkward.sql` | Only added to. Each of the five new cases fails on 337ed92. Without just the change to `inherit.rs`, the last restores its foreign key twice. |
| 1ec3a3dc | It only adds a test, in `escalation.rs`. Without the fix that trigger is made. |

Thirty migrations of partitioned tables with triggers and foreign keys were compared with PostgreSQL, and taken through `backup`, `pg_dump` and backups of 0.2. They showed [one bug](bugs/a-detached-tables-partitions-keep-triggers.md),
and that `CREATE OR REPLACE TRIGGER` on a parent gives 42710 where a partition has its own of that name. Expiry went on behind a slot that lagged by 8 s, through a failover and beside nodes of 0.2.
Reading found [a gap in its search](bugs/expiry-skips-changes-after-a-failover.md). Behind 7.8 million events in one partition, rows still expired; no search reached its limit of 5 s.

## The changed test of a commit's last wait

It was read by someone who did not change it.

| Change | Judgement |
|---|---|
| c3936bf7, `the_last_wait_of_a_commit_can_be_ended_and_the_outcome_fits` | Stricter. The faults, timeouts and expected errors are the same. Each commit writes 64 rows in place of one, and must leave all or none even after 08007, where nothing was checked before. It no longer tries a commit of one row. That hides no failure: 180 such commits on 337ed92, ended by either timeout or the kill, each got its error and left no row. |

## The case that was changed with the rebuild of 0.2's values

A second reading of d6799ef0.

| Check | Judgement |
|---|---|
| The case `an-old-index-keeps-its-matches` | As strict. Its verdict is unchanged, and the releases have swapped places. The old case was run: it shows before that commit and not after, and `an_index_with_the_previous_releases_matches_admits_no_duplicate` now demands `23505` for a row of 0.2. The new case shows what is left, and passes with 0.2 alone. It goes back to 0.2 on one node, where the README speaks of a mixed cluster. |

On three real nodes under transfers, with the rebuilding node or another killed during `cluster finalize`, no row was lost or doubled. Triggers did not fire, expiry went on, and a check's
function ran as its owner. Reference tables, materialized views and a second database were rebuilt. The two releases agreed on 22,000 calls with random plain patterns. No slot was read across a rebuild.
Three bugs were found: [stale entries](bugs/sql-a-partition-keeps-stale-index-entries.md), [equal rows](bugs/sql-a-misplaced-row-is-taken-for-its-twin.md) and [other rewrites](bugs/sql-a-rewrite-breaks-keys-on-stale-values.md).

A third reading, of c8041084, ran what was left. A subscriber in PostgreSQL followed six tables through a rolling upgrade and a rebuild under writes, and ended equal.
Backups from before, during and after the rebuild were restored. Near the memory limit the rebuild failed by name, changed nothing, held up no other table, and passed once there was room.
Writes by way of a parent with `BEFORE` triggers gave PostgreSQL's answers, and 17 `ALTER`s, most of several commands, passed no stale key. The case `an-old-node-leaves-an-index-entry`
now has 0.2 run its query, since this release [answers it rightly](bugs/sql-a-partition-keeps-stale-index-entries.md).

Someone who did not change that case judged it right. It has the same writes and verdict, and still shows. Its old form, with this release as the reader, is now asserted by
`an_entry_that_the_previous_release_left_behind_leads_to_no_row`, which must pass. They also compared random statements with PostgreSQL's answers, from one client, on a new cluster,
on an upgraded one before and after `finalize`, and by way of the one new node of three. These had unique, partial, deferrable and exclusion indexes, self-referencing and deferred keys, `COPY`, `MERGE`,
upserts, partitions, reference and temporary tables and a materialized view, with values on which the releases agree. One thing differed, as in 0.2: an insert of several rows that breaks both an exclusion
constraint and the primary key may name the other of the two. The new cluster, and indexes on other expressions, were read by index throughout. Two bugs of foreign keys were found by other means, and fixed.

## 66d6490, after the fixes for copied logs, cursors and expiry

A release build, on 32 cores that other work kept at a load of 50 to 260. With no fault, payments waited up to 0.2 to 1.9 s, by the plan. Safety verdicts count in full; most waits could not be judged.
No plan was run again for a better verdict.

**No write was lost or repeated, no query was answered wrongly, and no node crashed or hung. Three verdicts broke: a known wait (39), two needless errors, and a false alarm of the rig.**

| What was run | Result |
|---|---|
| `tests/faults/run -j 4 --seed 17320`: 12 plans, 102 acts, 670,987 acknowledged transactions | 14 of 15 safety verdicts held. `whole-again`, `wait:slow-machine-later` and `no-error:neighbour` broke, and the other six waits are unsure. The judge noticed its eight lies. |
| `outages --seed 17324`, since the false alarm ended that plan after 4 of its acts: 13 acts, 142,371 transactions | Safety held. |
| `outages --acts 'clock-jump clock-jump clock-jump kill' --seconds 70 --seed 17325` | Safety held, with clocks from a day behind to a minute ahead. Seed 17324 set one a day ahead. |
| The 247 cases that showed the bugs of f939824 | All pass, 16 of them by refusing with 0A000. |
| Random concurrent SQL and DDL, with audits after each kill: seeds 17321 to 17323, 30 s each | No panic, XX000, hang or failed audit. |
| Random changes of schema in open transactions: seeds 17331 to 17333, 60 s each, 15,336 commits | The same. |

| Verdict | Promises |
|---|---|
| **Broken** in the rig | 39; and 49 and 50, by one error each |
| **Broken** by the [known issues](../docs/reference/known-issues.md), whose cases were not run here | 31, 32, 48, 54, 59, 71, 73 |
| **Unsure**, which is no pass | 34, 35, 36, 45, 46, 51, 52 |
| What was run passes, but the known issues admit a remainder | 21, 27, 38, 41, 43, 44 |
| Held in the rig, and in their cases if they have any | 1–20, 22, 23, 26, 28–30, 33, 37, 56, 60–66, 68–70 |
| Their cases pass; the rig does not try them | 24, 47, 55, 57, 58, 67 |
| Not judged | 25 and 42, which are tried by hand; 40, 53 and 75, which need idle or real machines; 72 and 74, whose `make` targets were not run |

- **39.** Beside a machine that lost 15% of its packets, payments waited 3.8 s after the fifth second and a report 10.2 s, against controls of 0.7 and 1.3 s. It looks like [the known issue](bugs/promises-39-a-very-starved-cluster-keeps-a-lossy-machine.md), and was not traced again.
- **49 and 50.** Two payments with a `NOTIFY` got 40001 with no failover. The neighbour is probably not to blame: [a slow node's locks are taken from it](bugs/a-slow-nodes-notify-is-aborted.md), as in 0.2.
- **44.** The power cut came 0.1 s after `cluster add` began, which then said that the new node "does not answer". That was true. The rig repeats the command only after "no node answers", which is
  [the false alarm that its README names](../tests/faults/README.md#that-it-can-fail). The cluster came back, and its rows passed every check.
- **46 and 48.** Healthy nodes that were short of CPU were failed over as slow hundreds of times, by partition, in `neighbours` alone. So most moves in `schema` and `big` were not judged; one removal cost 37 transactions 40001.
- The checker's load ends on time, and several plans outlasted it. No disk was damaged (27), and the statements of 26 were not tried by hand. Changed tests were not read.

## The end of `sql/deferred.slt`, which f4d7372d changed

It was read by someone who did not change it. **For an addition it is not as strict.** The old test, which PostgreSQL passes, wanted a commit with true rows after the function was replaced.
The new one wants that of a plain assignment, and `engine/partial_rows.rs` wants `55006` or `40001` of the addition. Both still forbid wrong rows, and they try more kinds of write.
The change is right, since the old test passed only while additions queued, which broke promise 53. But the refusal is a known issue, so the old statements are now
`a-function-replaced-after-an-addition-is-refused` among those cases.

48 transactions were compared with PostgreSQL 15, before and after finalizing, and 23 of them beside nodes of 0.2. They had partitions with other column orders, functions that take `NEW`,
`SECURITY DEFINER`, cascades, and a replacement within the writing statement. None was refused so without a replacement, and only a coordinator that ran 0.2 gave wrong rows.
Finalizing between a write and its deferral was not tried. [A partition's `NEW` is not taken for its parent's row](bugs/sql-a-partitions-row-is-not-its-parents.md), as in 0.2.

## The known-issue cases that de1aba87 narrowed

They were read by someone who did not change them, and tried on PostgreSQL 15.

| Change | Judgement |
|---|---|
| `a-functions-literal-follows-the-time-zone` was removed | Right. After `SET TIME ZONE`, PL/pgSQL kept the old value, but gave the new one after `DISCARD PLANS`, a change of `search_path`, or another connection's `CREATE SCHEMA`. `CREATE TABLE` and `ANALYZE` did not change it. So PostgreSQL may give our answer at any call, and always does on a fresh connection. The old case did get one answer from an idle server, and `docs/using/sql.md` rightly keeps the difference. Functions in SQL, quoted or with `RETURN`, agree with ours. |
| The cases of a record's field, an unused argument in a view, a draw beside a set, and a cursor's conditional subquery | Each old case has been fixed, and each new one shows what is left. The README still names them. |
| `an-old-jdbc-array-starts-at-one.py` | As strict, by reading. The old statement is now refused, and the new one wants the same element of the stored array. |

Attacking the fixes themselves found [a long series that ran out of memory](bugs/sql-a-long-series-beside-a-draw-runs-out-of-memory.md) and [a NULL that failed its domain](bugs/sql-a-rows-null-fails-its-domain-again.md).

## The tests that changed with 7ea9134d, 2fee65fe, 40cd764b, a80cec92 and 1dba8571

They were read by someone who did not change them.

| Change | Judgement |
|---|---|
| 7ea9134d adds a test of overdue waiters | It changes no other test. |
| 2fee65fe has the simulator and the harness of `versions.rs` record a node's place | As strict. They do what the server does, and a cluster must still become whole. The simulator no longer takes a second disk before the place is recorded, which is what `cluster wait` now tells an operator. |
| 40cd764b has blocks keep a definition in the seeds of the catalog and of cuts | Stricter in what it checks, with one more path that must run. It redraws those seeds, and a block whose definition has changed now ends early. No limit or number of seeds changed. |
| a80cec92 drops packets to a node whose address the sender lacks | Stricter. The simulator does so too, unless a link is already open. No assertion changed. |
| 1dba8571 names another seed in `slow-crowded-rows-outlast-the-limits.py` | As strict. The case is expected to fail, its limits and its search are unchanged, and the new seed does wait 519 ms. The five old seeds were not run again. |

With real nodes, a statement that an overdue block passed was retried unseen: a function, `CALL`, `DO` with a handler, `COPY` both ways, `CREATE TABLE AS`, `RETURNING` and several statements in one message.
Each took effect once, with no notice repeated and no error. Those with an advisory lock or `pg_notify` were not passed. 120 clients on 30 rows got no error.
But [a statement could be run again without end](bugs/a-stuck-waiter-restarts-a-statement-for-ever.md), which is fixed.

`cluster wait` returned within 2 s after a node's files were put back: on one node, on two, on a drained one, and on each of six that shared one partition. It was not tried beside 0.2, where by the code the new wait is off.

## The known-issue case that e4dab690 narrowed

It was read and run by someone who did not change it.

| Change | Judgement |
|---|---|
| `a-slow-nodes-notify-is-aborted.py` sends its `COMMIT` apart | Right, and as strict for what is left. Its faults, load, limits and verdict are the same, an error of either message counts, and it showed in 5 s. The old case passes with the fix, but it also passed once on a release build without it, so that proves little. Only a unit test of the rule guards whole transactions now; none in CI checks that a lost commit reaches the rule. |

A heavier load on the slow node does tell the two apart. It had procedures that commit, session advisory locks, `COPY` with a trigger, held cursors and a `statement_timeout`, each with a notification.
Whole transactions got 40001 14 times in 5,882 without the fix, and never in 7,841 with it. No write, notice, notification, lock or fetched row was repeated or lost.
DDL from that node was preempted some 4,000 times in 40 s. It took up to 17.5 s, against 9.8 s and four errors without the fix, and payments waited 0.07 s at most with or without it. A cancel ended it within 0.15 s.
Its `statement_timeout` [was counted from too late](bugs/a-slow-nodes-notify-is-aborted.md#test). With all other nodes stopped, its clients got 08007 after 10 s or 40001 within 22.1 s, with or without the fix. Termination was only read, not tried.

## 6262cdd, after the last fixes

A release build. While the rig ran, other work used part of the 32 cores, but about half were idle, at a load of 11 to 28. With no fault, payments mostly waited 0.1 s at most, so waits could be judged.
No plan was run again for a better verdict. The two later fixes of jobs that loop, 6e0488cd and 1eb6088e, were not in this build.

**In the rig no write was lost or repeated, no query was answered wrongly, the feed kept a serial order, and no node crashed. Three waits passed their limits, and one of them breaks promise 34.**

| What was run | Result |
|---|---|
| `tests/faults/run -j 3 --seed 22360`: 12 plans, 126 acts, 1,931,316 acknowledged transactions | All 15 safety verdicts, every `no-error` and four waits held. `wait:one-machine`, `wait:return` and `wait:neighbour` are unsure, by one wait each. The judge noticed its eight lies. |
| `outages --acts 'clock-jump clock-jump clock-jump kill' --seconds 70 --seed 22363`, since the first seed set no clock forward beside expiry and the feed | All held, with clocks up to a day off either way. |
| The 247 cases that showed the bugs of f939824 | All pass, 16 of them by refusing with 0A000. |
| Random concurrent SQL and DDL, with audits after each kill: seed 22361, 30 s | No panic, XX000, hang or failed audit. |
| Random changes of schema in open transactions: seed 22362, 60 s, 5,048 commits | The same. |
| `tests/known-issues/run`, without the slow cases | 50 of 51 show. `a-change-in-doubt-holds-up-everyone`, which depends on timing, did not. |

| Verdict | Promises |
|---|---|
| **Broken** in the rig's record | 34 |
| **Broken** by a case of the [known issues](../docs/reference/known-issues.md) | 10 and 62 (a refused literal), 18 and 72 (what 0.2 leaves), 27 (a lone log and its seal), 31 and 32 (two old disks), 41 (a removed seed), 43 (a rehearsal's snapshot), 49 (a join with the catalog), 50 (an idle block, until finalizing), 54 (an index on a hot value), 59, 71, 73 |
| **Broken** by [seeds of the simulator](bugs/seeds-and-mutants-after-the-fixes.md#a-second-run) that were not run here, though the rig held | 39, 46 |
| **Broken** in this build and fixed since, though its cases pass | 57 ([a last agent](bugs/a-last-agent-loops-on-a-forgotten-row.md) and [an old function](bugs/an-old-function-loops-on-new-rows.md) could loop) |
| **Unsure**, which is no pass | 35, 52 |
| What was run passes, but the known issues admit a remainder | 38, 44, 48 |
| Held in the rig, and in their cases if they have any | 1–9, 11–17, 19–23, 26, 28–30, 33, 36, 37, 45, 51, 56, 60, 61, 63–66, 68–70 |
| Their cases pass; the rig does not try them | 24, 47, 55, 58, 67 |
| Not judged | 25 and 42, which are tried by hand; 40, 53 and 75, which need real machines or a benchmark; 74, whose `make` target was not run |

- **34 and 35.** In `shares` a report waited 1.22 s under a one-way cut, against a control of 0.08 s. The rig calls that unsure, but crowding does not explain it: f70581f had the same wait there, and in `dense`,
  which judges no waits, reports took 1.22 s under a pause and 1.29 s under a one-way cut. All had split counters. It was not traced, so it may be a wait for the lost node's locks.
  In `schema` a payment with a `NOTIFY` waited 1.38 s as a paused node woke, against 0.53 s. No other judged wait for a killed, paused or cut-off machine passed 0.94 s, and most were near 0.6 s.
- **39.** A slow machine cost 1.6 s at most, and 0.93 s after the fifth second. **45.** A move cost 0.36 s at most.
- **52.** Beside reports the ledger waited 0.53 s, against a limit of 0.5 s and a control of 0.30 s. The payments waited 0.06 s at most.
- **54.** In the rig an index cost the payments 0.31 s and the ledger 0.42 s, and nobody got an error.
- In `splits` a one-way cut came 0.8 s after a storm, without a wait for a whole cluster, and payments waited 4 s. Such waits are not judged. No disk was damaged in the rig (27), and the statements of 26 were not tried by hand.

### The rig

Only 9ce49009 has changed the rig since 66d6490, and nothing the checker. It was read by someone who did not write it.

| Change | Judgement |
|---|---|
| `move-and-kill-all` also repeats `cluster add` after "ADDRESS does not answer" | Right, and as strict in effect. That error is true once the power is cut. The command is repeated once, only if the outage had begun and all nodes answer again, and must then succeed. No limit, timing, load or seed changed. The text is slightly wider than its purpose: a command that runs out of its 90 s can also name a silent address, if it knows no member by it. That node would have to fall silent again after the outage, and recover for the second try. |

## 4712106, after more fixes of the known issues

A release build, on 32 cores that other work kept at a load of 50 to 135. With no fault, payments waited up to 0.2 to 1.8 s, by the plan. Safety verdicts count in full; the waits are as measured, and need an idle machine.
No plan was run again for a better verdict. The fixes from 30264672 on were not in this build.

**No write was lost or repeated, no query was answered wrongly, the feed kept a serial order, and no node crashed. Four waits broke, and one old case could not run. None of that was traced to a commit since e3612c0.**

| What was run | Result |
|---|---|
| `tests/faults/run -j 3 --seed 31622`: 12 plans, 111 acts, 835,857 acknowledged transactions | All 15 safety verdicts, every `no-error` and two waits held. `wait:one-machine`, `wait:return`, `wait:slow-machine-later` and `wait:neighbour` broke, and `wait:move` is unsure. The judge noticed its eight lies. |
| `outages --acts 'clock-jump clock-jump clock-jump kill' --seconds 70 --seed 31624`, since the first seed set no clock forward | Safety held, with clocks from a minute behind to a day ahead. |
| The 247 cases that showed the bugs of f939824 | 246 pass, 16 of them by refusing with 0A000. That of durability-8 could not run: a healthy node had been failed over while its rows were loaded. |
| Random concurrent SQL and DDL, with audits after each kill: seeds 31631 to 31633, 30 s each | No panic, XX000, hang or failed audit. |
| Random changes of schema in open transactions: seeds 31641 to 31643, 60 s each, 14,529 commits | The same. |
| `slow-machine --acts 'narrow-link cut-most narrow-link cut-most' --seconds 100` and `neighbours --acts 'redefine tables' --seconds 45`, with seed 31623, on this build and e3612c0 at once | Safety held. e3612c0 broke `wait:one-machine` and `wait:slow-machine-later`; here both are unsure. `wait:neighbour` is unsure on both. |

| Verdict | Promises |
|---|---|
| **Broken** in the rig, on a crowded machine | 34, 39, 49; and 48, by failovers of healthy nodes |
| **Unsure**, which is no pass | 35, 36, 38, 45, 50, 51, 52 |
| Not judged | 25 and 42, which are tried by hand; 40, 53 and 75, which need idle or real machines; 72 and 74, whose `make` targets were not run |
| Held in the rig or in their cases, but for the [known issues](../docs/reference/known-issues.md), whose cases were not run here | All the others |

- **34.** With all of a node's links but one cut, payments waited 3.8 s and a report 5.8 s, against controls of 0.64 and 1.1 s. Three healthy nodes had been failed over as slow in the two seconds before. On e3612c0 a report waited 3.0 s.
- **39.** After the fifth second of a narrow link, payments waited 2.1 s and a report 4.2 s, against 0.32 and 0.61 s. On e3612c0 payments waited 2.4 s. As a lossy link recovered, the checker's load waited 4.5 s, against 0.99 s; that was not traced.
- **49.** Beside five redefinitions a second, a payment with a `NOTIFY` waited 3.8 s, against 0.91 s. It looks like [the known issue](bugs/every-session-loads-a-changed-schema.md), and was not traced.
- **38 and 48.** To compare the builds, the case of durability-8 was played 59 times on each, side by side. A healthy node was failed over before the kill in 9 runs here, and in 7 on e3612c0.
  **Once, on this build, the partition was not served for all 41 s after the kill**, and inserts got 40001. That run left no logs. A pause of the primary for 0.8 s, just before the backup is killed, gives the same result on both builds:
  the backup takes over, its new backup is empty, and the partition waits for the killed node. So a needless failover probably came first. It costs the second replica until the rows are copied, and not only open transactions.
- The checker's load ends on time, and several plans outlasted it. No disk was damaged (27), and the statements of 26 were not tried by hand. The rig and the checker are unchanged since e3612c0; other changed tests were not read.

## 14844d37, after the last fixes of the known issues

An optimised build. Beside the rig, probably twelve unloaded nodes of an earlier run were up. Its 32 cores were about 70% idle; the load average was still 29 from earlier work as it began, and then 10 to 13. Nothing was run again.

**Every verdict of the rig held, the waits too, and none is unsure.** That is one seed, and does not clear the waits that 4712106 broke on a crowded machine.

| What was run | Result |
|---|---|
| `tests/faults/run -j 3 --seed 33166`: 12 plans, 123 acts, 1,995,857 acknowledged transactions | All 29 verdicts held. The judge noticed its eight lies. |
| The 247 cases that showed the bugs of f939824 | All pass, 16 of them by refusing with 0A000. |
| Random concurrent SQL, with audits after each kill (seed 33167), and random changes of schema in open transactions (33168), 30 s each | No panic, XX000, hang or failed audit. |
| Part of `tests/known-issues/run` | 12 scripts show. Three that need 0.2 could not run, since their builds of it collided; the rest, and the SQL cases, were not reached. `slow-a-change-of-many-partitions-holds-a-node` did **not** show. |

| Verdict | Promises |
|---|---|
| **Broken** in the rig's record | None |
| **Broken** by the [known issues](../docs/reference/known-issues.md), whatever the rig found | 27, 31 and 32 (disks or a seal that are put back); 18 and 72 (what 0.2 leaves); 34, 39, 47 and 48 (crowded rows or machines, loss, ordered locks, many partitions); 38 (a loss soon after a needless failover); 41, 43, 49, 50, 54, 59, 71, 73 |
| **Unsure**, which is no pass | 30, since a block that is rolled back may see rows newer than its catalog, which is known only from the code; 45, which held here, but not in every seed of the simulator |
| Not judged | 25 and 42, which are tried by hand; 40, 53 and 75, which need a benchmark or real machines; 74 |
| Held in the rig or in their cases | All the others |

- **34 to 36.** A killed, paused or cut-off machine cost the payments 0.69 s at most, a report 0.76 s, and the ledger 0.88 s. **45.** A move cost 0.58 s. **49 to 52.** A neighbour cost 0.10 s, and the ledger 0.38 s against a control of 0.29 s. A change of the payments' own table cost 0.52 s.
- **39.** A slow machine cost 1.8 s, and 0.67 s after the fifth second. A lossy link was still costing open blocks 40001 by then.
- Waits that are not judged: 8.1 s for the ledger while all machines lost 15% of their packets, and 3.1 s for a cut that came as a storm ended.
- Not run: `make test-upgrade`, `make test-applications`, the simulator, damaged disks (27), and the statements of 26.

### The tests that were changed since e3612c0

Read by someone who wrote none of them. No limit, timing, load or seed of the rig, the checker or the simulator's suites changed. Each of the 17 known-issue files that were deleted went with a fix and new tests.

| Change | Judgement |
|---|---|
| `lasting_retransmissions_…` (8d6ece86, 0d9f9ab0) | **Weaker than as first written** in 051e9292, where a burst of loss left a node healthy. It is now marginal for 3.9 s, a recorded cost. 0d9f9ab0 is stricter than 8d6ece86: each state is exact, and recovery is due sooner. "Never degraded" stands throughout. |
| `a_setval_that_skips_ahead_does_not_go_back_into_a_cached_block` (97f016fa) | As strict: no number is given twice, and the exact numbers leave no gap. It now requires others to wait for the `setval`, a recorded cost. A draw before the `setval` has a new test. |
| `equal_sets_beside_…_are_refused` (cef896da) | As strict. The three forms that are no longer refused have exact rows in `volatile_keys.slt`. |
| `slow-a-change-of-many-partitions-holds-a-node` (f6eb604f) | **Narrower.** The limit is the same, but it no longer tries `CREATE INDEX`, which since 23182f86 holds a node longer than new partitions do. It also ignores errors, so it could pass with no partition made. Its passing would not show that the issue is gone. |
| `a-lone-log-loses-its-tail-and-its-seal` (0f5cdb5c) | The same verdict, for the fault that is left. The deleted seal is now in `a_lost_seal_is_damage_until_it_is_waived`. |
| `protocol/timeout_by_function.txt` (e356262f) | **Weaker.** Two exchanges no longer expect the row that PostgreSQL sends before 57014. The file and [the journal](bugs/clients-a-timeout-from-set-config-comes-late.md#cost) said so; the README did not. Both rows [are expected again](bugs/clients-a-functions-timeout-misses-its-batch.md). |
| `a_scan_of_what_has_committed_…` (29a0ae86) | One half is reversed on purpose, since passing over an open block was the bug. It also checks that no writer waits. |
| `an_entry_that_the_previous_release_left_behind_leads_to_no_row` (efd0ba4b) | Stricter: the right rows, in place of a needless 23505. |
| `hot_rows.rs`, the lock table's checks for leaks, the model of cuts, and two mutants of the schema | As strict. Two new mutants, `last-stamp` and `step-redefinition-prepared`, are listed as surviving. |
| The other known-issue cases, and `put_back_snapshot` | Narrowed to what their fixes left, or adapted to the manifest, with the same verdicts. |

## 5c159935, amid the fixes after ee58cf27

A release build, with the checker of ee58cf27, on 32 cores at a load of 68 to 135. The old cases and the random work ran beside the rig. With no fault, payments waited up to 0.2 to 1.2 s, by the plan.
Safety verdicts count in full; the waits need an idle machine. No plan was run again for a better verdict.

**One acknowledged payment was saved only in part: its debit and its credit are there, and the row that it inserted is gone.**

| What was run | Result |
|---|---|
| `tests/faults/run -j 3 --seed 36055`: 12 plans, 113 acts, 954,768 acknowledged transactions | `saved` and `once` broke, in `outages`. The other 13 safety verdicts, every `no-error` and `wait:slow-machine` held. Six waits are unsure. The judge noticed its eight lies. |
| The 247 cases that showed the bugs of f939824 | All pass, 16 of them by refusing with 0A000. |
| Random concurrent SQL and DDL, with audits after each kill: seeds 36061 and 36062, 30 s each | No panic, XX000, hang or failed audit. |
| Random changes of schema in open transactions: seeds 36071 and 36072, 60 s each, 9,111 commits | The same. |

| Verdict | Promises |
|---|---|
| **Broken** in the rig's record | 1, 14 and 15, by that payment, and with them 5, since a resend would find no key and pay again; 48, by failovers of nodes that were only short of CPU |
| **Unsure**, which is no pass | 34, 35, 36, 39, 45, 46, 49 to 52, and 54 but for the index being complete |
| Not judged | 25 and 42, which are tried by hand; 40, 53 and 75, which need idle or real machines; 72 and 74, whose `make` targets were not run |
| Held in the rig or in their cases, but for the [known issues](../docs/reference/known-issues.md), whose cases were not run here | All the others |

- **1, 14 and 15.** A `hot` payment began 36 ms before five nodes were cut in halves for 2.6 s, and was acknowledged 0.58 s into the cut, just after the first failovers. At the close the wallet and the hot row include it,
  but `rig_payments` lacks its row, and with it version 8962 of that hot row. That gap is what `once` reports: nothing was applied twice. A power cut of all came 4 s after the cut healed, and other faults later.
  **The likely cause is from reading the code; the logs do not show it.** A coordinator has delegated to a last agent, and is failed over without knowing. Its successor learns of the commit and acknowledges it, so the agent forgets it.
  The old coordinator then asks, is told "abort" by presumption, and passes that on (`Attempt::abandon`) without confirming that it still leads. A prepared participant that the successor has yet to reach
  aborts, and later acknowledges the commit as a repeat. That path is in f939824 too, and no commit between ee58cf27 and this build touches it. It has since been [reproduced and fixed](bugs/a-deposed-coordinator-aborts-a-committed-payment.md).
- **48 and 44.** In `three`, at a load of 100 to 130, the nodes failed each other over as slow in a ring: all 64 partitions every 2 to 8 s, for over a minute after a cut link had healed. The cluster was whole after 81 s, of the 90 allowed.
  Meanwhile 112 of 2,535 blocks got 40001, and no payment waited over 1.03 s. Probably the node with all the work seems short of CPU, and an idle one healthy. Shorter runs of that cut, on this build, ee58cf27 and f939824, were less starved and did not show it.
- **34 to 36.** Payments waited up to 1.8 s, against a control of 1.0 s. In `big`, with controls of 0.2 s, they waited 0.89 s at most. **45 and 46.** A failover kept every act of `moves` from being judged. In `shares` the queued load waited 6.6 s as a node was added, against 2.0 s.
- The checker's load ends on time, and several plans outlasted it. No disk was damaged (27), and the statements of 26 were not tried by hand. Since ee58cf27 the rig has only gained two acts, which no plan plays.

### The tests that were changed since ee58cf27

Read by someone who wrote none of them. No limit, timing, load or seed of the rig, the checker or the simulator's suites changed, but for one commit that a scenario gained.
The rig has two new acts, which no plan plays. Two tests became weaker, each with a fix that was undone.

| Change | Judgement |
|---|---|
| `sql/domain_arrays.slt` (dbc08037) | **Weaker than as first written** in c3ebd26e. It no longer has a domain with a length or `NOT NULL`, since [that part of the fix was undone](bugs/sql-a-records-field-has-no-domain.md#still-open). The lost check is a known issue's case. |
| `a_column_that_a_table_has_or_lacks_…` (61e68b0d) | **Weaker than as first written** in 85b8f09f. It no longer asks that a block outlast another table's column of the same name, since [that fix was undone](bugs/schema-a-functions-own-error-fails-a-block.md#a-column-that-exists-already). The known issue's case is back, unchanged. |
| The scenario `two_disks` (9f9ed325) | As strict. It commits once more before the cut, which redraws its later random numbers. Its faults, checks and limits are the same, and [so is what it catches](bugs/a-scenario-cuts-the-power-before-an-outcome-is-durable.md#review). |
| `slow-a-change-of-many-partitions-holds-a-node` (last in db1fae26) | Stricter. It keeps the old statement and the 0.5 s, and now counts errors, failovers and an unanswered question. Its load is larger, its timeout 60 s for 30, and its memory 4 GiB for 1; the old one judged neither. But it is expected to fail, so it would not tell if the smaller loads came to fail again. |
| `a_role_without_rights_is_not_waited_for_as_long_as_an_idle_block` (15408d4e) | Removed with [its fix, which was undone](bugs/a-role-without-rights-holds-up-a-drain.md). The known issue's case is back, unchanged. |
| `protocol/timeout_by_function.txt` (da9e333f) | Stricter: it expects PostgreSQL's two rows again. |
| The helpers of `sessions.rs`, `backup/restorable.rs` and `engine/node.rs` | As strict. Their earlier callers do and demand the same. |
| The known-issue cases that were removed or narrowed | Their versions of ee58cf27 were run on db1fae26: 18 pass, one of them by a fix that was then undone, and four cursors are refused with 0A000. `slow-a-machine-loses-what-it-receives` [was checked apart](bugs/a-machine-that-loses-what-it-receives-is-kept.md#review). |

## e6a5a44f, after the round's last fixes

An optimised build, with the checker of ee58cf27, whose source has not changed. Beside the full rig, other work was paused: about 70% of the 32 cores were idle, and the load average fell from 42, left by that work, to about 11.
The clock jumps ran beside its last two plans. The other rows ran before it, side by side and beside the simulator and other tests, at a load of 40 to 55. Nothing was run again for a better verdict.

**No write was lost or repeated, no query was answered wrongly, the feed kept a serial order, and no node crashed. Under one fault reports waited 1.06 s, which breaks promise 34.**

| What was run | Result |
|---|---|
| `tests/faults/run -j 3 --seed 38729`: 12 plans, 124 acts, 2,023,650 acknowledged transactions | All 15 safety verdicts, every `no-error` and six waits held. `wait:one-machine` is unsure, by that one act. The judge noticed its eight lies. |
| `outages --seed 36055`, which had shown the payment that was saved in part: 170,860 acknowledged transactions | Safety held. `wait:return` is unsure: the ledger waited 2.3 s, against a control of 2.5 s. |
| `outages --acts 'clock-jump clock-jump clock-jump kill' --seconds 70 --seed 38733`, since neither seed set a clock forward beside expiry and the feed | All held, with clocks up to a day off either way. |
| The 247 cases that showed the bugs of f939824 | All pass, 16 of them by refusing with 0A000. |
| Random concurrent SQL and DDL, with audits after each kill: seeds 38731 and 38732, 30 s each | No panic, XX000, hang or failed audit. |
| Random changes of schema in open transactions: seeds 38741 and 38742, 60 s each, 10,826 commits | The same. |

| Verdict | Promises |
|---|---|
| **Broken** in the rig's record | 34 |
| **Broken** by the [known issues](../docs/reference/known-issues.md), whatever the rig found; their cases were not run here | 1, 5, 12, 14, 15, 18 and 72 (while a node runs 0.2); 27, 31 and 32 (disks or a seal that are put back); 38, 39, 41, 43, 45, 47 to 50, 54, 59, 67, 71, 73 |
| **Unsure**, which is no pass | 35, since those reports may have waited for the lost machine's locks |
| Not judged | 25 and 42, which are tried by hand; 40, 53 and 75, which need a benchmark or real machines; 74 |
| Held in the rig or in their cases | All the others |

- **34.** While one machine's big packets were dropped, a report on each of the four other nodes waited 0.92 to 1.06 s, against a control of 0.04 s. The rig calls that unsure, but crowding does not explain it.
  The machine was failed over in two steps, about 0.6 and 0.8 s in, and payments waited 0.78 s. All four reports ended rightly, within 20 ms of each other. The rest of their wait was not traced.
  Any other killed, paused or cut-off machine cost the payments 0.74 s at most, a report 0.68 s, and the ledger 0.81 s.
- **1, 14 and 15.** A seed fixes the faults, and not the moment at which a payment meets them. So the pass of seed 36055 says little about [that fix](bugs/a-deposed-coordinator-aborts-a-committed-payment.md), whose evidence is its own test.
- **39.** A slow machine cost 1.6 s at most, and 0.91 s after the fifth second. A lossy link was still costing open blocks 40001 by then. **45.** A move cost 0.25 s.
  **49 to 52.** A neighbour cost 0.07 s, and the ledger 0.36 s against a control of 0.27 s. A change of the payments' own table cost 0.27 s.
- Waits that are not judged: 6.9 s for the ledger while all machines lost 15% of their packets, and 0.99 s for it under a cut in `dense`.
- Not run: `make test-upgrade`, `make test-applications`, the simulator, damaged disks (27), and the statements of 26. The rig is unchanged since 5c159935.

## a164a409, after the fixes for release 0.4

An optimised build. The 32 cores were 0 to 9% idle, at a load of 54 to 190, to which this check's own runs added. Nothing was run again for a better verdict.

**No write was lost or repeated, no query was answered wrongly, the feed kept its order, and no node crashed. Three starved clusters were not whole again in 90 s, and two kinds of wait broke.**

| What was run | Result |
|---|---|
| `tests/faults/run -j 3 --seed 23767`: 12 plans, 90 acts, 701,898 acknowledged transactions | `whole-again` broke in `outages` and `three`, which ended them early. `wait:return` and `wait:neighbour` broke, and four waits are unsure. The other safety verdicts, every `no-error` and `wait:slow-machine` held. The judge noticed its eight lies. |
| The acts that `outages` had not reached: 43,799 transactions | `whole-again` broke at the third, `move-and-kill`. The rest held. |
| Six more of them, seed 23769, with the checker at a third of the rate and only the feed and expiry beside it: 17 acts, 140,621 transactions | All held. `lossy-all` was never played. |
| The ten acts that `three` had not reached, at a load of about 45: 68,862 transactions | Safety held. A lost machine cost 0.97 s at most, against a control of 0.47 s. `wait:return` is unsure: 1.7 s for the ledger. |
| The new plan `queue`, seed 23767; and seed 23768 with `--overlap`, since the checker's load had ended after three acts | Safety held: 962 jobs taken, 702 locked beside readers, 176,236 LSNs and 145,559 draws. Waits are unsure: 6.0 s against 2.1 s. |
| `queue` on release 0.3, with one kill | It fails, as it should: 113 of 301 jobs were wrongly skipped, LSNs fell 10 times, and draws were out of order. |
| The 247 cases that showed the bugs of f939824 | 246 pass, 16 of them by refusing with 0A000, and one only once libfaketime was installed. `publish-expiry-off-is-on` fails, and passes on 0.3. |
| The 19 cases found at bcdd59e6, all of which fail on 0.3 | The seven for lost data, wrong answers and drivers pass. A worker now waits for an idle reader until it times out. The other eleven, of waits and refusals, still show. |
| Dropping a lost slot on a full node, twice | It works. 0.3 gives 53200. With a limit of 128 MiB, a node held up to 148, and one of 0.3 up to 137. |

| Verdict | Promises |
|---|---|
| **Broken** in the rig's record | 44 and 48; 34, by the waits as a machine returns; 49 |
| **Broken** by the [known issues](../docs/reference/known-issues.md), whose cases were not run here | 77, 80 and 84, among others |
| **Unsure**, which is no pass | 35, 36, 39, 45, 50 to 52, 54 but for the index being complete; and 58, by those 148 MiB |
| Not judged | 25, 40, 42, 53, 72, 74, 75, 81, 82 and 85; 80, 83 and 84 under random faults |
| Held in the rig or in their cases | All the others |

| Wait | Longest | Control | Load |
|---|---|---|---|
| `wait:return` in `three`, **broken** | 3.8 s for the ledger, 2.0 s for a block | 0.63 and 0.24 s | 155 to 190 |
| `wait:return` in `tls`, **broken** | 14.2 s for a hot row, after a paused node woke | 3.0 s | 105 to 150 |
| `wait:neighbour`, **broken** | 6.6 s beside five changes of tables a second | 1.8 s | 105 to 150 |
| `wait:one-machine` in `one-machine`, unsure | 3.2 s for the main load, 1.1 s for a call | 2.0 and 0.60 s | 54 to 190 |
| `wait:slow-machine`, held, and `-later`, unsure | 3.0 s, and 4.8 s later, for the main load | 2.3 s | 54 to 150 |
| `wait:move`: held in `moves`, unsure in `tls` | 0.60 s, and 1.8 s | 0.16 and 1.9 s | 70, and about 120 |
| `wait:own-table`, unsure | 6.3 s for the ledger | 4.4 s | 105 to 150 |

- **44 and 48.** In `three` and `outages` the nodes failed each other over as slow, in turn and for the whole 90 s: 1,446 failovers of partitions in `three`. That is the ring of an earlier check above.
  Release 0.3 had 711 in the same plan at a load of 105 to 145, but was whole in time. Side by side the two builds were alike, and both were whole: 124 against 0.3's 102, and 105 against 123 when both shared two cores.
  So no regression was shown, but neither comparison was as starved.
- **44 again.** After `move-and-kill` there was no ring. Partitions moved to the new node at one in three seconds, and ten were left. That was not traced, or tried on 0.3.
- **49.** Side by side at a load of about 65, changes of tables cost a payment 1.2 s, and 0.82 s on 0.3. Both had failovers, so neither is judged.
- **The case that fails** subscribes an archive with `copy_data = false`. Expiry is now [paused](../docs/using/expiry.md#paused-expiry) until somebody resumes it, so its rows never go. With that one call added, it passes. The changelog gives that step.
- The rig says `held backup` when a plan names that act, even if it ended first. Only seed 23769 really tried a backup. The checker's load ends on time, and most plans outlasted it.

### What the documents promise less than at bcdd59e6

No numbered promise was weakened, and 11 is stronger. These are new limits or costs:

- A transaction that draws from a sequence after it has used a hot row queues for that row (53).
- `SKIP LOCKED` and `NOWAIT` can wait for as long as a reader idles (79).
- Expiry can stop until an operator resumes it (66), and can take a node past its memory limit (58), as it did before.
- With a feed of its ledgers, Kestrel does not hold its peak. A thousand nodes, which started but served badly, are now said not to form a cluster reliably (75).

### The tests that were changed

Read by someone who wrote none of them.

| Change | Judgement |
|---|---|
| `feed/lsn.rs` (cbcdf256) | As strict. The highest tie loses only row 12,287, which a commit of that width cannot have; the test beside it covers that row in the next width. Three ties were added. |
| One program for the server's tests (aef0d067) | As strict. Every test's name and `#[ignore]` is the same, and a new test finds a file that is not built. |
| Tests side by side (160562c0) | As strict. All 26 anomalies, the three runs of each SQL file with its backup, and the checker's eight command lines are kept. Each anomaly now has a fresh cluster. **But CI no longer runs the guided binary that is shipped**, since the checker, the rig and the known issues use the plain optimised one. |

## 495e80b2, on a quieter machine

An optimised build. The 32 cores were 24 to 83% idle, at a load of 11 to 26. Nothing was run twice.

**No verdict broke. All 15 of safety held, `whole-again` among them, and so did every `no-error`. Five of the seven waits are unsure, each by the checker's ledger alone.**

| What was run | Result |
|---|---|
| `tests/faults/run -j 4 --seed 32374`: 13 plans, 129 acts, 1,679,328 acknowledged transactions | As above. `wait:slow-machine` and `wait:own-table` held. Every plan ran to its end, so a backup and `lossy-all` were played. |
| The 247 cases that showed the bugs of f939824 | All pass, 16 of them by refusing with 0A000. `publish-expiry-off-is-on` passes again. |
| The 19 cases found at bcdd59e6 | As at a164a409: the seven for lost data, wrong answers and drivers pass, a worker times out behind an idle reader, and the other eleven still show. |
| Dropping a lost slot on a full node | It works. With a limit of 128 MiB, a node held 150, so 58 is still unsure. |

| Wait | Promises | Limit | Longest but for the ledger | The ledger, where it passed the limit | Its control |
|---|---|---|---|---|---|
| `wait:one-machine`, unsure | 34 to 36 | 1 s | 0.85 s | 1.48 s in `tls` | 1.47 s |
| `wait:return`, unsure | 34 | 1 s | 0.5 s | 1.35 s in `tls`, and 1.36 s in `outages` | 1.47 and 2.45 s |
| `wait:slow-machine`, held | 39 | 5 s | 1.4 s | | |
| `wait:slow-machine-later`, unsure | 39 | 1 s | 0.53 s | 1.13 s in `tls` | 1.47 s |
| `wait:move`, unsure | 45 | 1 s | 0.43 s | 1.25 s in `tls` | 1.47 s |
| `wait:neighbour`, unsure | 49 to 52 | 0.5 s | 0.12 s | 0.62 s beside bulk writes, and 0.56 s beside changes of tables | 0.44 s |
| `wait:own-table`, held | 54 | 1 s | 0.53 s | | |

- **What broke at a164a409 did not break here.** In `three`, a returning machine cost the ledger 0.27 s, where it had cost 3.8 s. No cluster was starved, so this does not show that a starved one now recovers: those breaches stand.
- The ledger's long waits with no fault were not traced. While the later plans ran, the cores spent up to 30% of their time waiting for I/O, which was not traced either.
- Waits that are not judged: 8.1 s for the ledger while all machines lost 15% of their packets; and in `dense`, 2.1 s for a block after one power cut, and 3.1 s for the ledger between faults.
- The checker's load ended before the last acts of several plans. The cases ran beside the rig's last half minute.
- Not run: the judge's planted lies, the known issues' cases, `make test-upgrade`, `make test-applications` and the simulator. The tests changed since a164a409 were not read.

## 777df6ec and 8ef50788, with several cores, zones and tickets

Optimised builds; the second also had [the fix for a clock that is ahead](bugs/a-clock-years-ahead-keeps-a-node-out.md). Each start of a node drew 2 to 4 cores, and the checker's load now lasts through every act.
The 32 cores were at a load of 140 to 350, to which these runs added much. Safety verdicts count in full. Nothing later than 8ef50788 was run.

**No write was lost or repeated, no query was answered wrongly, the feed kept its order, and no node crashed. But one node hung for good beside nodes of 0.3, and promises 44, 45 and 46 broke, as did the waits of a return (34).**

| What was run | Build | Result |
|---|---|---|
| The three tests of `make test-upgrade`, with the real 0.3 | 777df6ec, debug | All pass. |
| Nine trials that shared one session with a build: 153,917 acknowledged transactions | 777df6ec | Safety held. None was whole again in 90 s: one by its certificate, and the others starved, with event loops up to 2 s late. Three more were stopped. |
| Seed 41421 with a session for each node, all plans but `tls` and `schema`: 136 acts, 1,795,494 transactions | 777df6ec | `whole-again` and `wait:return` broke in `everything`, `wait:return` in `rebuild`, and `no-error:move` in `shares`. Nothing else broke, `upgrade` included. The judge noticed its eight lies. |
| `everything` again, to trace it: 10 acts | 777df6ec | It broke `whole-again` and waits once more. |
| `tls`, `schema`, `shares` and `one-machine` with seed 41421; `everything`, `dense`, `queue` and `upgrade` with 41424; and the next row: 78 acts, 1,029,092 transactions | 8ef50788 | `whole-again` broke in `upgrade`, `everything` and `tls`, which ended them early, and the first two broke their waits. Nothing else broke. |
| `tls` with `wild-clock`, seed 41422, which had failed, and then `new-authority`; `everything --overlap`, seed 41426 | 8ef50788 | All held. |
| `tls` with a kill and `new-authority`, seed 41427 | 8ef50788 | The new authority cost no error. `wait:return` broke: after the first kill the main load waited 4.8 s, and the cluster took nearly 90 s to be whole. That was not traced. |
| The 247 cases that showed the bugs of f939824 | Both | 246 pass, 16 of them by refusing with 0A000. `large-rows-keep-a-new-backup-from-filling` could not set up, since a starved node was failed over. Alone it passed in 2 of 6 runs, and 3 of 5 on 0.3; the others could not run. |
| The 19 cases found at bcdd59e6 | Both | 9 pass, and then 12. |

| Verdict | Promises |
|---|---|
| **Broken** in the rig's record | 34, 44 and 45 under overload; 46; 48; the waits of 96 |
| **Broken**, and fixed | 34, 37, 57, 72 and 104, by the hang; 44 and 61, by a clock that is years ahead |
| **Unsure**, which is no pass | 35, 36, 49 to 52, 54, 90 and 94 |
| Not judged | 25, 40, 42, 53, 74, 75, 80 to 85, 93, 95, 97, 98; 92 but for the drain; 101 with `real_time_order = false` |
| Held in the rig or in their cases, but for the [known issues](../docs/reference/known-issues.md), whose cases were not run | All the others |

- **The hang.** In `upgrade`, the only node of 0.4 stopped answering peers, clients and HTTP, half a second after a killed node of 0.3 had restarted. It had four cores, at cluster version 3.
  It logged nothing, and was still hung 90 s later. The others failed it over and went on. It was reproduced, and [is fixed](bugs/a-deadlock-trace-circles-before-version-4.md); the rig was not run on the fix.
- **44 and 45 in `everything`.** With eight partitions, each has transactions that queue for seconds at the ledger's hot rows. A move yields to them, so 6,050 switchovers were postponed for 29 swaps that were made,
  and blocks waited up to 3.8 s. Nodes that were failed over as slow added more moves. That was so in `tls` too, at a load of about 200.
  The 40001s in that plan's drain seem to be those failovers': the rig does not note a failover during an act that fails.
- **Is that new?** Drains under much the same load were run side by side. 0.3 finished two in a minute, with waits of 3.3 s, where 8ef50788 was not whole in 90 s after one.
  Then 0.3 finished three, 8ef50788 five with one core a node, and one with three cores. So on a host that is this short of CPU, several cores look worse than 0.3, and one better. These are single runs.
- **46.** One block got 40001 during a removal in which nothing was failed over. It did not recur in 94 more acts of `add-and-remove`.
  A guess, untested: a question about its work overtook that work, as the replica changed shards.
- **96.** At 100 Mbit/s a rebuild got no node failed over, but the main load waited 1.54 s, against a control of 0.13 s.
- **90 and 94.** A lost zone cost a call 0.27 to 0.35 s. In `queue` and `shares` a silent machine cost it 0.18 to 0.34 s, and once 0.64 s. The controls were 0.24 to 0.28 s.
- **The rig was changed after it had failed.** Linux shares the CPUs among sessions first, and beside a test suite's daemons all the trials together had the share of one.
  Each node now has a session, as it does when deployed, and the same seed was run again. That gives the nodes more CPU on a crowded host; no limit or load was changed. The starved breaches stand.

### Why the ledger waits with no fault

It saturates three rows by design. Its 30 or more clients rest for 5 ms, so nearly all are always queued, and the mean wait is their number over the throughput: 112 ms at 240 a second in `neighbours`.
Two postings in five take several hot rows, in any order; in `zones` there was a deadlock for every four commits by a last agent.

The longest wait without a fault in `zones`, 2.0 s, was a convoy and no stall. For over a second, postings of two or three payments ended one at a time, about 100 ms apart, and the rest waited behind them.
That fits the rule in `coordinator/retry.rs` by which a transaction that has met several deadlocks stops speculating, and holds its hot rows across each of its round trips. A longer queue then makes more of them do so.
The rule was not switched off to prove this, and nothing was changed.

**Afterwards,** at 44126b0e, which has the fix for the hang, and at a load of about 90: `everything`, `dense` and `upgrade` with seed 41424, and two short trials of `upgrade`. No verdict broke in 59 acts and 587,357 transactions.
Nothing was changed for `everything`, so its breaches above stand.

## b60fce76 to bd614d8b, with the archive, key locks and outcomes

Optimised builds without LTO, with 2 to 4 cores a node. The 32 cores were at a load of 35 to 760, to which these runs added much. The load lasted through every act.

**No write was lost or repeated, no answer was wrong, the feed kept its order, and no node crashed. One wait broke (34), three clusters were not whole in time (44), and one restore was refused with a false reason (105).**

The rig now has clients that ask other nodes for `shardline_outcome`, idle in a payer's way, compare GIN indexes with scans, and read the operator's views. They run in every plan, so the load is a little heavier than before.

| What was run | Build | Result |
|---|---|---|
| Seed 51601: `everything`, `upgrade` from 0.3, `shares`, `queue`, `neighbours`, and the new `doubts`, `ticketless` and `short-disks` | b60fce76 | Nothing broke. Ten instants were restored and right. The judge noticed its ten lies. |
| Waves of splits, twice, as below | b60fce76 | `whole-again` broke both times. Every answer was right. |
| `shardline-checker local --standby --restores 6 --wrong-clock --seed 51602`, with seven kinds of fault, splits and nine kinds of work | b60fce76 | All held, for the promoted standby too. |
| Seed 51603: `everything`, `outages`, `dense`, `splits`, `zones`, `schema` and `doubts`; 74 acts and 943,636 transactions | 24f73af9 | `wait:one-machine` broke in `everything`, where `wait:return` is unsure. All else held, with ten more instants. |
| Seed 51604, now with `pg_stat_statements` and the audit log: `everything`, `upgrade`, `doubts`, `ticketless` and `short-disks`; 32 acts and 394,130 transactions | bd614d8b | `whole-again` broke in `everything`, which ended it after three acts. Nothing else broke. |
| Seed 51605: `everything --overlap`, with eleven acts that lose no disk | bd614d8b | `archive` broke at the seventh instant. Nothing else broke. |

| Verdict | Promises |
|---|---|
| **Broken** | 34, once; 44, under endless splits and in `everything`; 105, by a refusal |
| **Unsure**, which is no pass | 35, 36, 45, 49 to 52, and the waits of 113 |
| Held, of the new ones | 101, 107, 109, 111 and 112; the answers of 98, 108 and 110 |
| Not judged | 106, and all that the rig does not try. No case of an earlier bug was run, and the tests that have changed were not read |

- **34.** After a kill with an empty disk, a payment into an escrow row waited 3.7 s, against a control of 0.65 s. Three of the six nodes had just been failed over as slow, two of them before any fault.
  The ledger then waited 10.5 s, and the cluster took about 70 s to be whole. With seed 51601 the same act cost the payers 0.24 s.
  The record shows that this payment began 0.86 s before the kill, and spanned two stalls of 1.9 s each. Each held about ten whole payments of any kind, mostly of the same payers, and released them together, while others went on.
  No block was held. That points to a coordinator's start, as in `start_from_current_catalog`, and not to the escrow row or the empty disk. The logs cannot confirm it, and the cause is unknown.
- **A control that excuses too much.** With seed 51601, starved nodes were failed over for two minutes after the last act of `everything`. That counts as no fault, so its controls are 2 s for a payment and 12 s for the ledger.
- **44.** The acts of `splits` were played on six nodes and 32 partitions, beside `feed,transfers,backfill,copy,pages,sequences,constraints`, with `--split-size 100kB` and then `300kB`.
  That load adds rows about as fast as the starved nodes split them, so both runs reached 512 partitions. Four minutes after the last act, 432 and 56 had yet to move; the second was moving about one a second.
  In the first, 7,108 switchovers were postponed for transactions during the acts alone. No earlier build was compared. The plan is not kept, since its splits have no end, so the rig has none with wide waves.
- **112.** Payers were told `committed` 79 times and `aborted` 88 times, and the final tables agreed each time. None got NULL.
- **44 in `everything`.** After a backup and a kill, at a load of about 200, nodes were failed over as slow and two partitions had not moved in 90 s. For 30 s calls ran at an eighth of their rate.
  The ledger waited 22 s, and three reads of `pg_stat_statements` 21 s. It looks like the earlier breaches under starvation, but the new clients, statistics and logs were not ruled out.
- **105.** The instant fell in a power cut of all nodes, after two clocks had jumped. The manual lets that be refused if the nearest two are named. The error instead listed a span that included it, which [is fixed](bugs/a-refused-restore-lists-its-own-time.md).
- A mere read of `pg_locks` or `pg_stat_activity` can get 08007 while its node is cut off. That is true, but needless.

## 75e561ac to 242f46bd, as the features of 0.4 closed

Optimised builds without LTO, beside other work. Of the first four rows only short notes are left, without seeds or counts, and nothing more is claimed for them. The last is from the rig's records.

**No lost data, wrong answer or crash was found. But `everything` was twice not whole again in 90 s (44), and the second time its moves cost long waits and errors (45 and 46).**

| Build | What was run | Result |
|---|---|---|
| 75e561ac | 36 nodes in three zones | Held. |
| 457e6957 | `everything`, `queue`, `zones`, `outages`, and `upgrade` from 0.3 | `whole-again` **broke** in `everything`, so its restores did not run. At a load of 120, nodes were failed over as starved during a split to 32 partitions, and four moves were left. The others held, but the waits of `upgrade` are unsure. |
| f37e5d51 | `everything`, and the checks of rights and of the ledger | All held, with ten restores, two lost disks and the waits. |
| c1c81200 | `outages` | Held. One wait, of 1.04 s, is unsure. |
| 242f46bd | Seed 61715: `everything`, `one-machine`, `zones`, `moves` and `upgrade`; 40 acts and 750,509 acknowledged transactions | `whole-again`, `wait:move` and `no-error:move` **broke** in the third act of `everything`, a zone's drain and restart. Blocks waited 4.8 s and the ledger 21 s, and twelve blocks and reports got 40001. Its other acts, its restores and its two lost disks did not run. `wait:one-machine` is unsure in `upgrade`, where the ledger waited 1.3 s against a control of 1.1 s. All else held. |

`everything` was started again with that seed, to trace it, on a quieter host. It was whole after each of nine acts, the drain among them, and was stopped in the tenth. So it has no verdict.

**Then it ran on twelve cores of its own,** with the same build and seed: 15 acts and 232,762 transactions. It was whole after each, and the moves held. [The breach was traced](bugs/starved-nodes-are-held-down-in-turn.md) by starving it on purpose, and one of three causes is fixed.
But `archive` **broke** (105): nine instants were restored and right, and [the tenth was refused](bugs/a-lone-node-keeps-no-time-for-the-archive.md), so no two disks were lost. `wait:one-machine` is unsure, by 1.004 s for the ledger.

## 20e7d48e, after the last changes of 0.4

An optimised build without LTO, on 16 cores of its own. The host as a whole was mostly 3 to 18% idle.

**No verdict broke. No write was lost or repeated, no answer was wrong, no node crashed, and every cluster was whole again. But three waits are unsure, which is no pass (34 to 36, and 45).**

| What was run | Result |
|---|---|
| Seed 62035, two at a time: `everything`, `moves`, `one-machine`, `upgrade` from 0.3, `outages` and `zones`; 69 acts and 901,548 acknowledged transactions | `wait:one-machine`, `wait:return` and `wait:move` are unsure in `everything`, and the last in `upgrade`. All else held, with ten restores and two losses of two disks. |
| The same seed, one at a time: `slow-machine`, and `everything` again, since its control had passed the limit; 23 acts and 564,664 transactions | The same three are unsure in `everything`. All else held. |
| At bcc44120, [13 real power cuts on six machines](a-real-schema-on-separate-machines.md#six-machines-the-promises-held-through-power-cuts) | Every promise of safety held. |
| At 395518e9, seeds 61801 to 61803: wrong clocks, halves, cut zones and power cuts, with the archive restored to random instants, and refusals allowed | 90 restores were right. 15 were refused, each in a cut or an outage. Six of those had no fast clock before them, but a slow one before or after. |

| Longest judged wait | The ledger | Its control | Any other load | The longest control of those |
|---|--:|--:|--:|--:|
| `everything`, beside another plan | 1.75 s | 1.86 s | 1.05 s | 0.65 s |
| `everything`, alone | 1.28 s | 0.95 s | 0.96 s | 0.32 s |
| `upgrade`, as a drained node restarted | 1.08 s | 0.88 s | 1.05 s | 0.24 s |

- None of those was traced. The ledger's queue does not explain the 0.96 s for plain payments as a zone restarted, nor the 1.05 s in `upgrade`.
- These clusters were not starved. [Two of the three causes](bugs/starved-nodes-are-held-down-in-turn.md#what-is-left) of the breach at 242f46bd remain, so 45 and 46 still break on one that is.
- No instant of these runs was refused, but the rig [still fails](bugs/a-lone-node-keeps-no-time-for-the-archive.md) if it draws one that is. The manual was widened to allow that refusal, and one in a split, where it had promised the larger side's instant.
- **The checker missed a bug that lost credits.** The build of the power cuts had [that bug](bugs/an-addition-in-escrow-lost-a-rows-field.md), and passed. This check's reading of the change missed it too, and another reading found it.
- Not run on this build: the other 13 plans, and the judge's planted lies.

### The tests that were changed since 4e19f9b6

| Change | Judgement |
|---|---|
| The simulator's wait for the archive (1e01ae43) | As strict. It leaves out the clock of a node with no role, and the last restore must still have every commit. |
| The balancer's and the splits' helpers, the kept releases, and four mutants' edits | As strict. |
| Expiry's test of joined batches, and those of its pace (c926761f, cdf2b693) | Replaced with the code that they tested. Each row must still be deleted once, and no other. |
| The default number of cores (0d0d23c0) | It follows the new default. |

## Two short records of 0.4

A tester ran c15f16f2 twice for 55 s, on four nodes and on three, with 0.4 ms of delay: 68,000 requests and 24 faults. Its own checker noticed 4 of 4 planted lies in each record.
It found no breach in procedures that `COMMIT`, a role that cannot write, queues by `SKIP LOCKED`, sequences or index builds. Neither record has an `08007` or a refused index build.
Directed pauses showed [two](bugs/a-block-in-doubt-loses-its-settings.md) [bugs](bugs/a-half-run-procedure-is-called-committed.md) in what follows an `08007`.

## Records at caaacd61

A tester who wrote none of the code ran three loads on separate processes, with delay between them. A kill lost all unsynced writes. Waits were not judged, since the host was loaded.

| | Load | Size | Planted lies |
|---|---|---|---|
| G | Payments and changes of schema, with overlapping faults | 5 nodes; 18,700 commits; 21 faults | None |
| B | Functions with big joins, `MERGE`, composite values and triggers, beside PostgreSQL | 3 nodes; 257 commits; 39 faults and drains | None |
| M | Transfers by triggers, a role that cannot write, a queue, sequences, index builds and procedures | 3 runs; 28,400 payments; 53 faults | 4 of 4 noticed |

| Promises | Verdict | By what |
|---|---|---|
| 1, 4–7, 13, 14, 18 | Held | G, B, M |
| 11, 26 | Held in part | B: drains, buckets and a reference table. No splits |
| 10 | Held | M: 1,800 calls, and 590 that failed or lost their answer |
| 16, 17, 23 | Held | G: 4,349 last-agent commits. No aggregator started |
| 19–21, 27, 28 | Held | G. M: 6,300 reads of all accounts, mostly by a role that cannot write |
| 22, 51, 53 | Held | B: every answer, and the final rows, were PostgreSQL's |
| 25 | Held in part | M: 12,400 takes; each job had one taker, or stayed. What was skipped was not judged |
| 34, 38 | Held | G, M: whole again after each run |
| 46 | Held in part | M: a refused write saved nothing |
| 47 | Unsure | M lost nothing with a full node, but that it shed was not confirmed |
| 56 | Held in part | B, M: once for each change, deferred ones too. Not their order |
| 58–60 | Held | M: global, local, unique, expression and GIN indexes; 96 builds failed or lost their answer |
| 61 | **Broken**, minor | [A nested subquery](bugs/a-nested-subquery-runs-for-every-row.md). Other joins gave the right answers |
| 63, 64 | Held | G. M: 13,800 requests for numbers |
| 86 | Held in part | No crash or XX000. No bad input was sent |
| 96–99 | Held in part | G: whole, once and in serial order |
| 138, 139 | Unsure | One `cluster add` ran out of time |
| All others | Not tried | Aggregators need 24 calling nodes and 14,000 packets a second, which was not attempted on four cores |

Another sent about 260,000 payments through pgjdbc, pgx, node-postgres, psycopg and pgbouncer, over TLS, through 63 faults and moves. None was lost or doubled.
A third made 69 loaded runs with faults that each ended in a promotion, 42 of them after an upgrade from 0.3. None lost a commit.

### The tests that were changed since c15f16f2

Testers who had not written the changes read them.

| Change | Judgement |
|---|---|
| The checker's `storm` deletes the mark `log/unwitnessed` on untouched disks | **Weaker:** it would hide a needless refusal such as witness-2. |
| `types.rs` and the test of a rehearsal delete that mark | The same checks of rows, but they do not show an unaided restart. |
| The test of a clone that cannot read a manifest | Stricter for a 503. **Weaker** for a 404, where stray manifests are not counted. |
| The cases of listed-5, recovery-4 and outside-5 became tests | **Narrower:** those put no snapshots back, insert nothing afterwards, and restart nothing with slow names. |
| Expiry's tests of empty tables and of dumps, and the test of old triggers in `kept/flaws.rs` | Reversed on purpose, since they asserted the bugs. Two steps that were lost have been put back. |
| The refused power cut in `archive/faults.rs`, and the timeline's lone node | Narrower and looser, as the new rule needs. They were changed again after that reading. |
| The tests of repeated parameters, `DateStyle`, kept releases and the standby | As strict, or stricter. |

## At fb696cc6

Three testers judged these by records on real processes, by the numbers of the list above. Limits on waits were not judged, since the host was loaded. Only one new checker was given planted lies.

| Part | Trials | Held | Broken | Unsure |
|---|---|---|---|---|
| Core | 34 to 36 nodes with aggregators; 17 busy primaries parted; shedding; 51 splits and 290 index builds under cuts and lost zones; commits of up to 9 MB | 1, 4–7, 10, 11, 13, 14, 16–23, 25–28, 47, 54, 58–60, 63, 64, 66, 67, 92, 97, 99, 149; in part 8, 41–43, 46, 86 | 70, 75 (ledger-1); 71 (ledger-2); 87, 168 (ledger-3) | 89, 138, 139 |
| Feed and clients | 222,000 payments to PostgreSQL 15 and 18, Debezium and `pg_recvlogical`, through faults and changes of schema; 2,800 slots' snapshots; psycopg, asyncpg and pgbouncer. No cuts and no TLS | 51, 85, 94, 98, 100–102, 104, 115, 150, 161 | 29, 151 (streams-4); 96, 106–108 (streams-1 to -3, and -5) | |
| Operators | 19 upgrades from 0.4 and back, with cuts and bad disks; 45 runs of a standby under faults; backups of 30 schemas; the package, but not under systemd | 39, 110, 111, 117, 121–123, 130, 131, 133, 137, 155 | 34, 37 (standby-7); 38, 44 (standby-4); 114, 118 (standby-2); 124–127, 129, 141 (standby-1, -3, -5, -6) | |

## The rig and the seeds, at bb81df2a and just before

The fault rig's plans `one-machine`, `delay`, `outages`, `schema`, `splits` and `short-disks` held all 24 verdicts with seed 1, over 62 acts and 860,799 acknowledged transactions.
At fb696cc6, `delay` had broken `whole-again`: after a storm on five nodes, a mark of `log/unwitnessed` kept a partition refused.

Of 42,000 new seeds, 500 from each theme at offsets of 51 and 52 million, six failed.

| Seeds | What happened | Now |
|---|---|---|
| 801051000100, 802051000128, 807051000086 | [A gap in the archive](bugs/a-cut-checkpoint-leaves-a-gap.md) | Fixed |
| 8052000399, at 7e56a9c6 | A commit was called lost, though the next transaction read it. It began after the audit: `Session::work` does not look again whether the workload has closed, once `inquire` returns. | The check is wrong, and not yet mended |
| 8052000174, at 7e56a9c6 | The system partition kept 5,093 bytes with no tables left, where 4,000 are allowed. Not traced. | Open |
| 400051000009, at 7959322a | A wait of 540 ms in a move, where 500 are allowed. Not traced. | Open |

### The tests that were changed since fb696cc6

A reader who had not written the changes judged them.

| Change | Judgement |
|---|---|
| `slow-failures-that-are-met-late.py` drops five tests | **Weaker** for `a_report_in_a_large_cluster_waits_once_for_one_failure`: it is still `#[ignore]`, so nothing runs it. The other four now always run. |
| `reverts.rs`: the slight revert takes 0.4 s, not none | **Weaker:** it no longer shows that a revert of under 0.35 s loses no commit, which is now a known issue. Stricter in roles, clocks and new epochs. |
| The storms of the simulator and of `tests/faults` may vouch for disks | **Weaker:** they no longer show recovery with no operator. The simulator never sets `Disk::is_spoilt`, so it vouches for replaced disks too; the rig's excuse never expires within a storm. |
| Deleted case `slow-a-range-update-waits-among-blocks` | **Weaker:** its successor allows a simulated table lock 1.1 s beside blocks of 0.3 s. The case allowed a real range `UPDATE` a median of 0.8 s beside blocks of up to 0.4 s. |
| A drain's grace for a role without rights: 6 s, not 10 s | **Weaker,** on purpose: work of 6 to 10 s may fail. The deleted drain case's successor allows 7.5 s, not 8 s, but its block writes, where the case's was read-only. |
| `feed.rs` awaits the last count of `expiry_waits_for_a_slots_earlier_publication…` | **Slightly weaker:** it no longer shows expiry within two sweeps. The cause of the failure behind this was not shown. |
| `types.rs` stops its last node, and removes no marks | **Slightly weaker:** that node no longer recovers from a kill. Stricter in needing no operator. |
| Deleted cases on splits (two), a rebuild's full disk and a reset beside a crash | As strict in what is asserted, but simulated: real processes, disks and sockets no longer show it. |
| The other nine deleted cases | As strict or stricter: each has a regular test. |
| Four cases now show only what is left of their bugs | As strict: regular tests cover the fixed parts (change in doubt, indexed clock, idle blocks, `ROLLBACK TO`). |
| A full disk no longer stops its node (`limits.rs`, `full_disk`) | Reversed on purpose. No payment may fail, and a start on such a disk must still exit with 74. |
| Nodes killed in turn need no operator; a monitor sees no constants; a timeout counts for one statement; one 42501 is 40001 | Reversed on purpose, and as exact. The refusal is still tested for nodes that crash together. |
| The checker's storm, `rivals.rs`, `outcomes.rs`, `backlogs.rs`, `flaws.rs`, `subscribing.rs`, `random_losses.rs`, the rig's missing votes | Stricter: less vouching, and more assertions and seeds. |
| The clone and full-store tests, the engine's test clock, the epochs' model, mutants, moved tests | As strict. The clone test now clears its spool, but also bounds the manifests. |
| `docs/concepts/promises.md` | Wider for stopped nodes. The old-disk exception now also names a "drained or too slow" arbiter: **narrower in words,** though both were known issues. |

Read from fb696cc6 to c0922282. Nothing was run.
The test in the first row now runs, and the case of a change in doubt is back as it was.

After that reading, `sweep_twice` in `feed.rs` got a third round, since a test had failed once in CI. By reading, a sweep takes its time of day after it has read the slots, so the first that empties `private` may go by old positions.

## At c6467451

One tester checked records of clients against the promises, through kills, pauses, one-way cuts, lossy links, old, empty and full disks, over 350 splits, and 34 nodes.
No acknowledged commit was lost or repeated. Of 171 promises, 75 held, 44 held in part, 10 broke, 2 were unsure and 40 were not tried. Many rest on one case.
Two others tried the clients, with 183,587 acknowledged requests, and the operator's tools, with 39 rolling upgrades.

| Promises | Broken by |
|---|---|
| 25, 26, 28, 29, 33, 149 | tally-1, -3 and -4: `NOWAIT` and `SKIP LOCKED` |
| 46, 83, 168 | tally-5 and -6: needless `53200` |
| 51, 61, 67 | tally-2, callers-1 to -5 and -10: clocks, row variables and subqueries |
| 96, 99 to 101, 107, 108 | callers-6 to -9 and -11: renamed and switched publications |
| 124, 126, 129, 141 | rolling-1 to -4: promotions |
| 154, 155 | rolling-5, -7 and -8: passwords and certificates |

## The rig, the seeds and the mutants, at cluster version 5

At 8e36f583, the plans `upgrade` (from 0.4), `delay`, `outages`, `schema`, `splits` and `short-disks` broke no verdict with seed 1, over 60 acts and 603,590 acknowledged transactions.
`wait:one-machine` and `wait:move` were unsure, on a crowded host.

Just before 802ab8ef, 9,000 new seeds passed, 150 from each theme at an offset of 53 million. Seeds [8052000174](bugs/tombstones-outlast-a-minute.md) and [8052000399](bugs/the-simulators-client-outlasts-its-audit.md) are traced.
400051000009 passes now, with no fix aimed at it.

At 4e9d13d5, 311 of the 313 mutants were run. `drain` survived, as its entry excuses, and `archive-new-partition` had no verdict in 600 s on a crowded host. The others were caught, and so was that one in a later run.

### The tests that were changed since c6467451

A reader who wrote none of them checked them up to 592e221a. These are weaker:

- `random_losses` vouches for every disk at every start, so it does not show a recovery without an operator.
- The test of a quiet consumer no longer wants a row to expire beside a later transaction that is never acknowledged.
- The model's new check of the last disk allows only one old disk. The test of a standby's slow node has it late, and not stuck.
- The successor of the long pause's case tests the link, and no failover. That of the lost right leaves out `nextval`.

Two others were made strict again: the latecomer's 800 seeds, and `await_expiry`, which had also resumed a dropped slot's pause. The third round of `sweep_twice` is sound.
The documents now promise less in rows 46, 78, 87, 106 to 108, 114, 117, 142 and 144 of the list of promises.

### The tests that were changed since dbdc9d0b

A reader who wrote none of them checked them up to 57976183. These are weaker:

- The mutants `ancestry-corroborated` and `partial-peer-no-voucher` now remove several rules at once, so nothing shows that their first edits are caught alone.
- `a_disowned_disk_leaves_no_partition_without_a_witness` rehearses under release 4, and not 5. Its assertions are the same.
- Each of the 15 deleted cases has a successor, but six of those are narrower. The retried read's tests only the gauge, and **passes if the node never reports a lull.**
  The refused read's has no second client and no bound on memory. The slow store's have no load. The full standby node's gets 404s, and is not full.
  That of the rehearsal's disk without replicas runs no servers. That of expiry on a full node looks at the peak after 20,000 rows.

As strict: the checker's process ids and ports, `await_sweeps`, `Bucket::mirror`, the raise scenario, and four mutants with a new test or text. `ancestry-checkpointed` is one, since it survived 7,500 seeds.
Stricter: two tests that are no longer ignored, the last disk's marks, an inherited slot's positions, and a procedure's row after an undone drop.
The cases of the advanced origin and the latecomer now show what is left of their bugs, and their old triggers are tests.

The new tests of huge pages, the lull, a restarted backup's room and the catalog each failed with its fix undone. Three new tests show less than their bugs:

- `a_block_draws_no_number_by_a_right_that_was_revoked_meanwhile` **passed 21 times of 21 on an optimised server from before its fix.**
- The test of the deposed holder of an advisory lock fails on that server only because its session stays open. Its commit is refused there too.
- The test of the restarted backup does not show that a commit heeds the unknown room.

The documents now promise less here:

- On a nearly full node, connections' mebibytes may grow by a 64th of the limit, and not a sixteenth.
- Every table that is or was published stops expiring at the upgrade. More changes of columns pause expiry, and so does a stuck copy. A date in a text must have expired in both orders.
- A change of what a publication sends can get `40001` at its commit.
- `promote --without` waits at a gap, and a slow node is left out only after about 10 s. A standby may cross a gap without a slow node, and until that has followed, **losing the store and one other node can leave nothing to promote.**

They promise more for slow stores, messages' positions, advanced origins and misspelt publications. `limits.md` no longer says that the new release's SQL cannot be stored before finalizing; `operations.md` still says not to use it.

The runner of the known issues took status 1 for a bug that shows, which is also how a failed import ends. A verdict now has a status of its own.
Of the cases in folders, `a-small-insert-is-refused-after-a-big-one` did not show, and `impatient-clients-lower-a-large-clusters-rate` was not run.

## At 5c590dbb, after the last fixes

[Each promise has a verdict](promise-verdicts.md) on that binary: 99 held, 31 held in part, 36 broke, 2 are unsure and 3 were not tried. The records had no lost commit or wrong answer.
Of the 359 cases of earlier releases, 357 pass. One wants `xmin`, and one needs 0.3 beside this release. The checker's ten short runs pass with debug assertions.

The longer checks ran on a crowded host, and a little earlier.

| Check | At | Result |
|---|---|---|
| The checker's ten runs, on the binary of `make build` | 87e5e9c8 | All pass. |
| The soak, for 30 minutes | 87e5e9c8 | Passes. |
| All 21 plans of the rig, with seed 4 | 87e5e9c8 | 195 acts and 2,261,197 acknowledged transactions, with none lost. **Three verdicts broke,** and some waits were unsure. |
| 335 of the 335 mutants | a0faeb52 | Only `drain` survives, as its entry excuses. |
| 210,425 new seeds | 8fbcb10e | **19 fail.** None lost a commit or gave a client a wrong answer. |

In the rig's `slow-machine`, clients waited 1.48 s for dropped big packets and 2.58 s for a lossy link, where 1 s is allowed. In `everything`, a restore refused a time at which all nodes but one were stopped. Neither plan was run again.

Of the seeds, 149,000 were ordinary, hot or crowded ones from an offset of 56 million, and the rest of 65 kinds from 55 million.

| Seeds | Failure |
|---|---|
| Ten | [A good node waits](bugs/a-good-node-waits-beside-an-old-disk.md). |
| Three | [The archive has a gap](bugs/three-seeds-leave-a-gap.md). |
| 404055000604, 109055000909 | A partition stays stalled. The first has the faults of [the wait for an operator](bugs/two-seeds-wait-for-an-operator.md), and the second is not traced. |
| 56032904, 2056032488 | A client waits 0.60 s for a kill, and 1.05 s beside a lossy machine. |
| 2056032999, 2056042310 | A needless failover among slow machines. |

# Release 0.6

## The permission to expire, and the fixes of records and loops

Tried on real processes at 37d3c739 and 7aea7cb1, with PostgreSQL 15 as the subscriber and the reference.

**No published row expired without a standing permission.**

| Tried | Result |
|---|---|
| 67 histories of DDL, publications, savepoints, cascades, triggers and rights | The first two bugs below |
| A backup, `--as-of`, `--table`, a promotion and six ways to load a `pg_dump`, with rows that were due | The rows stayed, but for a promotion's unpublished tables, as the manual says. The third bug |
| A subscription through 0.5, a mixed cluster, 0.5 again and finalizing. Then six sweeps of 100,000 rows or more, each cut by a kill and a write that no slot was sent | None of 920,000 rows was lost. A last permission outlasted two restarts, and the backlog expired |
| A real refresh, a reconnection, and a slot that was lost, resumed and dropped | As the manual says |
| `shardline.as_expiry`, set and used in about 20 ways, on up to 100,000 rows | The fourth bug |
| 20 reproductions of earlier bugs in expiry and clocks | 19 pass. One needs `libfaketime`, and was not run |
| 172 loops, cursors, records and polymorphic calls, against 0.5 and PostgreSQL | The fifth bug, and ten new refusals |
| Draws by a plain role beside six kinds of DDL and a kill, against 0.5 | No new kind of error |

Five bugs were fixed, each with a test that failed before.

1. A sweep's trigger deleted from a table that was restored or paused by hand, unless that was published. A sweep that has triggers now notes the paused tables as it begins, so other deletes need no call to partition 0.
2. `DETACH PARTITION` ended a pause that the partition had through its parent.
3. `pg_depend` lacked the members of publications. So `pg_restore --jobs` could add a table before its publication was made, which failed and left it unpublished.
4. A misspelt `shardline.as_expiry` passed for a custom parameter, and the deletes reached the archive. `SET` and `set_config` now refuse other names with that prefix.
5. `(t::record).x` read the first of two columns named `x`.

These were left. The first three have [since been settled](expiry-permission.md#partitions), and a repeated name is now refused in any row but a column's or a variable's.

- `pg_restore --data-only` pauses nothing, since it is a plain `COPY`. The manual now says so.
- Resuming one partition ends its parent's pause for unpublished partitions that are made later. The stored form has no exceptions, and the manual promises nothing for those.
- A parent's owner can resume a partition of another owner. It can drop that partition too.
- The ten refusals are of three kinds, all in [the manual](../docs/reference/differences.md#what-is-refused): a write under a loop that locks in a correlated subquery; a record of other columns in an arm of `AND`, `CASE` or `coalesce` that is not needed;
  and a polymorphic `OUT` parameter over an array of a domain with a precision. 0.5 answered those ten rightly.
- `(coalesce(t, t)).x` and the like read the first `x`. PostgreSQL cannot find any field of such a value.

### The tests that were changed

The deleted tests of the causes of a pause have cases in `feed::permission`, but for the pauses that ended by themselves.
Four tests of the wait for a slot would also have passed if a pause had kept their rows. They now check that none did.

## 0.6: old disks and the hand-back, at ddf86fc2

Three ways to serve a rehearsal's disk were found and [fixed](rehearsals.md#what-an-independent-test-found), each with a test that failed before. Two were seen on real processes. Release 0.5 had withstood the third.

| Tried | Result |
|---|---|
| 22 older cases about disks | 21 pass. The other cannot run, since its harness lacks a function. |
| The manual's rolling upgrade of three nodes under writes, with pauses, an old disk in a power cut before and after finalizing, a step back to 0.5, a removal and a new node | None of 10,797 acknowledged rows was lost. `cluster wait` failed only while a node was drained. |
| 3,000 random runs that cut off or restart a new primary within 10 ms, with lost packets, an old disk and mixed versions | 1,026 had a hand-back. None lost a commit, served a stale read or ended without a primary. |
| 300 random runs with one machine gone while others restart, under the old rule and the new | Each left as many partitions waiting under both. |

Not tried: a hand-back beside a reverted VM, a rehearsal beside splits or a promotion, and a real cluster of 0.4.
By reading, what a node stores for the rule is bounded: 256 starts, 8 listings of each member, and 65,536 epochs.

### The tests that were changed

Those of db117109, 2397ebd8 and cea3e810 are as strict as before, but for what only the deleted gates did.

Since version 6, the "previous release" of the random latecomers is 0.5, which passes on ancestors. So they no longer try a disk that has none, and
the one that e1820db0 stopped ignoring would pass without its fix. Only the four tests in `versions/latecomers.rs` try such a disk now, and none of them has two machines.

## The feed, the archive and the standby

Someone who wrote none of those changes tried them on real processes, at c9ede5dc and ddf86fc2.

| Tried | Result |
|---|---|
| A PostgreSQL 15 subscriber that has read beyond the instant, moved to a promoted standby and then to a restore of that, with a table sync and a kill | It got every new commit. A sibling and the original refused its position |
| Each function, view and command that gives or takes an LSN, after one gap and after two | All agree |
| Expiry in a restored cluster whose subscriber is away, also in one that 0.5 restored and that was then upgraded | The rows waited, and then went. On the latter the error's hint was needed, and worked |
| 90 switches of publications, after added columns, rewrites, renames and changes of the tree, against a `SELECT` | The first two bugs |
| Payments and bulk updates on nearly full nodes through an outage, a restart and the store's return, against 0.5 | No payment was lost. The last two bugs |
| Ten histories of standbys of three and five: kills as nodes switch or go back to a kept copy, two promotions at once, and a reload during a crossing | All nodes of each promoted cluster had the same rows, from beyond the gap if enough of them could load those. One waited out its timeout for nodes that loaded at 1 kB/s, as the manual says |

1. [A new level in a partition tree](bugs/a-switch-of-publications-skips-the-backlog.md#a-level-that-is-newer-than-the-backlog) made a switch skip rows, and send others under the wrong name.
2. A change of publications was cubic in their number, and took two to three times as long as in 0.5. With 100 over 100 tables it took 210 ms in a debug build, and now 12. That was measured, and has no test.
3. [The store's return](bugs/small-writers-leave-a-gap.md#the-larger-backlog-left-too-little-for-the-rest) had payments refused that 0.5 served.
4. A restart during an outage took a full node to 1.3 times its memory limit.

### The tests that were changed

None is weaker than its rule. The tests of inherited slots now demand the first change where they demanded a refusal, and still try positions that no stream gave.
The outage tests write five times as much, and assert what they did. The test of a late manifest has more at stake. A promotion that had to name a node must now leave it out, and has the same rows.

## 0.6: writes, cursors and the checkpoints' budget

Debug builds from just before 60933d8a, and with the budget of 7c76e610, on real processes and a crowded host. PostgreSQL 15 was the reference.

**No row, index entry, check or event of the feed was wrong or missing, and no log grew without bound.**

| Tried | Result |
|---|---|
| 21,500 statements on 104 random published tables: 27 forms of write, as text, prepared and in functions, with generated and enum columns, partitions, row filters and a later `ALTER` | The 8,620 events equal PostgreSQL's, order aside. Two differences, below |
| Twelve clients that clash on keys and parents, beside 112 index builds and new checks, 7 kills and 7 pauses | The 39,956 events replay to the tables. None of 5,222 acknowledged calls was lost, and no refused one was stored |
| 81 directed statements: DDL between compiled writes, a replica's role, rows near the limit, keys that refer to their own row | The same as 0.5 |
| 4,863 statements on 60,000 rows: scans in both directions with limits, locks, own writes, savepoints and snapshots | The same as PostgreSQL |
| Six bulk statements of 100,000 to 200,000 rows | Peak memory was 4 to 15% below 0.5's. Time was not compared, since the builds differ |
| Bulk updates of 64 MB of rows beside payments, for 36 s, on 4 or 8 shards a node: one hot row, a rebuild, and disks of 300 or 400 MB whose fsyncs take 20 or 60 ms | No node's directory passed 285 MB. Before the budget it was 258 MB in the same case |

- `DROP EXPRESSION IF EXISTS` failed on a column that has none. That is fixed.
- A new row that both repeats a key and fails in an index's expression gets the expression's error. PostgreSQL gives that of the older index. It was left.
- **On the disk of 300 MB with fsyncs of 60 ms, a payment waited 9.6 s,** and 9.0 s before the budget. One waited 8.0 s beside a rebuild, with fsyncs of 20 ms. These were not traced.

### The tests that were changed

The storm of `versions/files.rs` skips a primary whose term is older than the latest. That is right: a deposed primary names files that its successor has merged away.
A file that is lost meanwhile is still missed at the successor's first check. But a storm whose latest term never returned would have skipped every later check, so it now fails.
Its last check counts rows against the runs that the primary names, so it would not notice a whole run that is no longer named.

The two tests of `versions/background.rs` are new. They have one node, no bulk writer during the measurement and no small disk, so they guard the wait and not the log's bound. `room.rs` and `rebuilds.rs` guard that.

## The promises under faults

Real processes were recorded against [the list](promise-list.md#new-in-release-06), on 32 cores at a load of 35 to 320. So waits count for little. ddf86fc2 was an optimised build, and the others had debug assertions.

**No record has a lost commit or a wrong answer. Three runs failed: both with cold rows, and one through a fault of the checker.**

| Run | At | Seed | Acknowledged | Result |
|---|---|--:|--:|---|
| Constraints, triggers, ledger, copy and savepoints, through seven faults | ddf86fc2 | 60601 | 15,638 | Held |
| Feed, switches and expiry | ddf86fc2 | 60602 | 13,824 | **Failed:** no row expired |
| The same, with the checker mended | 42b8b388 | 60602 | 14,614 | Held, and 181 rows expired |
| The archive, with splits, a wrong clock, four restores, and a standby that is killed, promoted and carries on | ddf86fc2 | 60603 | 24,602 | Held |
| 0.5 beside this release | ddf86fc2 | 60604 | 13,411 | Held |
| All 30 faults, once each | e2a41aa5 | 60605 | 54,395 | Held |
| Split counters, changes of schema and jobs, through a storm and a first disk | ddf86fc2 | 60606 | 12,497 | Held |
| `two-disks`: eight circumstances, with six pairs of losses each | e2a41aa5, 42b8b388 | 60609, 60611 | | Every row was current or refused |
| The rig's `three`, with power cuts | ddf86fc2 | 60608 | 48,718 | Held |
| The rig's `upgrade`, from 0.5 through finalizing | e2a41aa5 | 60612 | 157,733 | Held; three waits are unsure |
| `--cold-rows tiny`: a kill, a pause, a cut and an empty disk | e2a41aa5 | 60607 | 19,038 | **Failed:** not whole in 90 s. The answers were right |
| `--cold-rows tiny` on 12 partitions: an outage, an old disk, flipped bits and two kills | e2a41aa5 | 60610 | 9,990 | **Failed** likewise, with waits of 22 s and one 58030. The answers were right |
| The first run's work with rights, cancels and bystanders, through an empty and an old disk | 42b8b388 | 60613 | 11,260 | Held |
| The rig's `outages` | 42b8b388 | 60614 | 157,225 | Held |
| The archive, two restores and a standby, with frequent checkpoints | 47b0e201 | 60615 | 12,288 | Held |
| `two-disks`: whole, in an outage and after a rehearsal | 47b0e201 | 60616 | | Every row was current or refused |
| Writes, switches and expiry, through old disks and `forget` | 47b0e201 | 60617 | 8,348 | Held |
| By hand: `cluster wait` beside a drained third node (183) | e2a41aa5 | | | Held |

- **The checker** never resumed expiry after a switch of publications, which pauses it as the manual says. No target combines the two. With both, it now takes turns at switching and resuming.
  Its verdict is unchanged, and without switches it still resumes only once. Whoever ran these checks wrote that change, and nobody else has read it.
- **Cold rows refill slowly.** The emptied node fetched about 50 files a second, and deleted more than half as many, since the load kept replacing them. Its peers had 7,000 each. It made steady progress.
- **Damaged cold files count as a copy.** The node with flipped bits set its log aside and kept its files. `cluster wait` succeeded 18 s later, and the node was still finding damaged files two minutes after that.
  One read got 58030, for "no node has a sound copy", though only one disk was damaged. Why no peer gave that file was not traced. All rows were read at the close.

Nothing was run after 47b0e201. Not run: zones, TLS, full disks, S3 and gaps in the archive, more than seven nodes, and `--cold-rows real`. Promises 174, 175, 179 and 187 were not tried here, and 176 to 178, 180, 181 and 184 only in part.

## Groups, encryption, `CHECKPOINT` and admission, at b5f4957b to 930977f0

Somebody who had written none of these tried them on three to five debug nodes, on a host at a load of 70 to 130. So rates count only beside each other.

**One check lost rows, and one left an erased row on the disks. Both are fixed, as are four needless waits or failures.**

| Find | Now |
|---|---|
| Rows that were loaded after a pause of expiry were deleted by a sweep under way. 0.5 does it too | [Fixed](expiry-permission.md#a-pause-that-came-during-a-sweep) |
| `DELETE …; CHECKPOINT` in one message erased nothing. `CHECKPOINT` failed on a whole cluster after a restart, waited 30 s after a move, and never ended beside an idle transaction on cold rows | [Fixed](encryption-and-erasure.md#what-outlives-a-delete) |
| A row's turns held up and refused transactions that did not conflict | [Fixed](admission.md#turns-at-a-rows-home) |
| A dropped column's values stay on the disks | In the manual |
| `pg_dump` loses a parent's pause, so its later partitions expire. `shardline backup` keeps it | Open, with a case |
| Groups are slower than real locks where most members find a late key that exists, or fail on one. Commits in 4 s, before and with groups: 2,283 and 611 for additions to two more rows, 1,240 and 385 for a deferred key that fails one time in five, 1,554 and 763 for a savepoint | Open. One run each |

What held:

| Subject | Tried | Checked |
|---|---|---|
| Groups | 34 shapes of a ledger function, with 48 clients on two accounts: unique and foreign keys, upserts, deletes, ranges, triggers, savepoints, errors and sleeps after the draw, two hot rows, reference tables, changes of schema, `setval`, rights. Most also ran with short timeouts, and 6 to 12 each with a kill, a pause, blocks and `--cold-rows tiny`. One ran through splits | Versions and balances form a chain. Ids and times follow it. Each answer is the stored row, and no refusal left one |
| Groups in the feed | PostgreSQL subscribed, through a kill and a `CHECKPOINT` | Each entry arrived with its account at that version, and the sums were equal |
| The checker | Seed 70101, with a key: ledger, sequences, cancels, feed and schema, through kills, pauses, added nodes and outages | Every promise, in 26,030 commits, of which 8,907 were in groups |
| Erasure | 25 ways to delete: `DROP`, `TRUNCATE`, indexes, reference and temporary tables, the catalog, `NOTIFY`, a rolled-back load, a database, an open snapshot, and events that were acknowledged or whose slot was dropped | A search of every node's files. It cannot see into compressed cold files |
| `CHECKPOINT` under load | Five at once, canceled, beside changes of schema, a paused node, an added one, and kills at five moments; each with a new key. Also on disks that refused inserts, and ones that filled meanwhile | None of 160,000 commits was lost in either of two runs. Without a fault no payment took 0.1 s. Nodes restarted with only the new key |
| Keys | A key before finalizing, back to 0.5 and forward; a missing key; a backup, an archive, and a standby that was reloaded and promoted under a new key | No plain text. A refused log was left alone |
| Admission | 400 waiters for locks, 500 sleepers, 600 idle blocks, 600 silent sockets, transfers in opposite orders | Bystanders took under 0.05 s, and nothing was refused |
| Sequences | 64,000 draws by three roles and a definer, beside `setval` and `ALTER SEQUENCE` | None repeated or fell below a `setval`, and each session's ascended |
| Expiry | 40 random histories of pause, resume, `DETACH` and `ATTACH`, on three levels | Each partition did as a model of the manual says, but for the first find |
| A cold start | 32 nodes, four times | It served within 1.4 s, with every row |

Beside 300 statements that each used the CPU for long, a superuser's login and query took up to 2.8 s. Not tried: TLS, zones, power cuts, a cancel request in a storm of logins, and a real full file system.

**The changed harness of `versions/latecomers.rs` is as strict as before.** The deleted gate kept `Ancestors` from being sent below version 5, and the harness now drops that message until it finalizes.
Position 22 is that message, and only the code behind the gate sends it. The rehearsals are never finalized, so they lose it throughout. No assertion changed.
The position is a bare number, and nothing fails if it comes to name another message.

## Row security and the memory ledger

Debug builds of bca9f270 and b25fa646, on three real processes and a crowded host. PostgreSQL 15 was the reference.

**A tenant could test guesses at a hidden value, in two ways. A rebuild could wait for ever. No commit was lost, and no hidden row was changed.**

Comparing with PostgreSQL does not show a leak by errors, since the two may differ harmlessly in when they raise one.
What showed both was to run each statement on two of our own databases that differ only in their hidden rows. The answers must be equal, errors included.

| Tried | Result |
|---|---|
| 3,900 statements under 14 forms of policy or barrier view, on four layouts of table: keys, indexes, joins, aggregates, locking clauses, writes, `MERGE` and functions | No answer or error quoted a hidden value |
| 6,800 such statements and 2,700 random ones, with and without the hidden rows | **133 of the random ones differed,** in [two ways](row-security.md#keeping-conditions-off-hidden-rows). Both are fixed, and 3,700 more showed no difference |
| About 130 statements on granted columns: whole rows, aliases, joins, upserts, `MERGE`, `COPY`, views, functions and the details of errors | Held |
| About 35 changes of schema and foreign keys' actions under `FORCE`: checks, rewrites, indexes, partitions and materialized views | No hidden row was skipped or lost. PostgreSQL skips them when it validates a foreign key |
| Definers, invoker views, inlined functions, defaults, transition tables, cursors and prepared statements across changes of role and membership, and the `shardline_*` views | Held |
| 44 clients and 300 roles on two hot rows, with 60 changes of a policy and a kill: 75,000 statements | No forbidden write committed, no allowed one was refused, and no read used an old policy. The last agent took part; groups did not form |
| A restore from the archive, and expiry under `FORCE` | Held |
| A backup after a table in a policy's subquery was renamed | **The policy could not be restored,** as the backup said. Fixed |
| Nodes five sixths full lose one, under updates. Then a node is added; or the lost one returns empty; or each survivor is restarted; or one loses its disk; or the lost one is forgotten; or the cluster is not finalized | Whole each time, with every acknowledged update. **A lost disk and a restart each took a node [past its limit](the-memory-ledger.md#what-is-left)** |
| A damaged log on a small disk, while the other nodes are full | **The rebuild waited for the room that only its end would free.** 0.5 was whole in 4 s. Fixed, unless the rows do not fit twice beside that log |

- A backup refuses a policy whose subquery has an alias that its own table has since been renamed to. It says so, and the restored table lacks that policy.
- `NOWAIT` on a scan waits for a block that has locked the same table by a scan. So it did in 0.5.
- With the barrier taken out, two tests of `access::policies` fail. With the need for `Identity` taken out, a third does.
- Not tried: the feed, amended rows, and policies beside cold rows.

### The tests that were changed

Of the two in `transaction/src/tests/moves.rs`, the first is as strict as it was.
The second used to show that a partition gets a new backup though no node has room. It now shows that some rebuild waits, and that all end once there is room.
It does not check that the partition commits meanwhile, nor that the full node takes no rows. `versions/ledger.rs` checks both.

## Admission, groups, encryption and row security

Real processes were recorded against [the list](promise-list.md#with-admission-groups-encryption-and-row-security). All builds had debug assertions, on 32 cores at a load of 100 to 200. So waits of a second or two count for little.

**No record of real processes has a lost commit or a wrong answer. Under overload some payments waited for a minute, and moves for 48 s. Cold rows did not refill in 90 s. The simulator found a wrong answer.**
The counts leave out the loads of `beside.py`.

| Run | At | Seed | Acknowledged | Result |
|---|---|--:|--:|---|
| `three`, with ledger, transfers and the feed | db206ef5 | 61001 | 74,978 | Held |
| `overload` | db206ef5 | 61002 | 62,576 | Safety held. The first return took 48 s, so the other faults came after the overload |
| The same with one power cut, to trace that | db206ef5 | 61002 | 47,874 | **`wait:return` broke:** 3.8 s and 5.4 s. Safety held |
| The same on 0.5 | 1e39bdb9 | 61002 | 46,948 | The first return took 31 s, with waits of 2.4 s |
| `overload --overlap`, which does not judge waits | db206ef5, 02caf798 | 61009, 61015 | 85,905 | Held |
| The same with a key | cb3ef187 | 61018 | 46,594 | Held |
| `erasure` with a key | db206ef5 | 61003 | 58,487 | **Failed:** the new load crashed on a directory that an act had deleted. The rig's own records held |
| The same, with that mended | db206ef5, 02caf798 | 61003, 61016 | 128,317 | Held |
| `erasure` with no key | db206ef5, 02caf798, cb3ef187 | 61005, 61014, 61017 | 237,289 | Held |
| Nodes at their memory limit: four, and three | db206ef5, 02caf798 | 61004, 61013 | 110,453 | Safety held. **The `no-error` verdicts failed,** on the 53200 that a full node gives with or without a fault |
| `dense` and `delay`, with doors, ledger and constraints | 02caf798 | 61011, 61012 | 106,243 | Held |
| `SHARDLINE_COLD_ROWS=tiny` with an archive, and four restores | db206ef5 | 61006 | 8,632 | Held |
| The archive's directory is away for 35 s, and for 60 s with a key; six restores each | db206ef5 | 61007, 61008 | 34,816 | Held, with no gap. Only the second spilled to files |
| Away for 60 s with tiny cold rows and a key | db206ef5 | 61010 | 17,472 | **Failed:** not whole in 90 s. The script could not put the directory back, since writes under way had made a new one |
| The same, with the script mended | db206ef5 | 61010 | 18,548 | **Failed** likewise. The answers were right, and so were three instants restored from the outage |
| `erasure` with a key and doors, and `overload --overlap` | 2df7b7b0 | 61019, 61020 | 76,614 | Held |
| `make test-upgrade` | db206ef5 | | | All 18 passed |
| The simulator: 2,990 seeds, in 23 runs of 130 | db206ef5, 02caf798 | Mostly 700,000 into a range | | **One has a wrong answer, one is stuck and one is late** |

- **Costly payments are hardly refused.** Each of the crowd's runs 6,000 hashes between its two updates. Of 39,000, 80 got 40001, and 24,000 timed out or hung up. One in a hundred of those that succeeded took over 40 s.
  The views showed the oldest running or waiting for a running holder, most of them on one shard. It looks like the known limit that long jobs cause no queueing delay, so admission takes them for blocked. That was not proved.
  At cb3ef187 the longest took 22 s, between power cuts. This is no starved host: in the same runs the rig's cheap payments waited under half a second.
- **Moves wait for those payments.** A move lets older transactions finish, and was postponed 9,330 times. The returned node had its 11 backups within seconds, but led nothing until the overload ended. So `cluster wait` waited too.
- **`CHECKPOINT` seldom finished among the faults:** about two in ten, within the load's limit of 8 s. So erasure was verified only six times with no key. The search for the row does find it before it is deleted.
- **Cold rows still refill slowly.** The nodes had 42,000 tiny files when the archive came back, and `cluster wait` still had four partitions to move. Two nodes logged 285 times that the archive could not supply a file. That was not traced.
- **Seed 3000700044** ends with one partition stalled, though its three disks are intact. The primary's messages to its arbiter were held for 0.9 s, and all power was cut 12 ms after the arbiter had answered again.
  Both replicas then answer as disks that may have been put back. It resembles [the two seeds that wait for an operator](bugs/two-seeds-wait-for-an-operator.md). Vouching was not tried.
- **Seed 9000700104** at 02caf798: a client waited 2.2 s while one node was isolated, where 1 s is allowed. That is simulated time, so the host is not the cause. It was not traced.
- **Seeds 800000700054 and 2709 have no serial order** at 02caf798. The project's own tests found the second. In each, a transaction scans the accounts and then reads an old reference row.
  In the simulator that scan's range covers the row's key, so a group's member takes the row for locked since its first run. Both seeds passed on a later build with a fix, whose draws may differ.

Nothing was run after 2df7b7b0. The checks in `beside.py` have not been shown to notice a planted lie, and nobody else has read them.
Not run: zones, TLS, a standby, a change of key, optimised builds, and promises 189, 202 and 203. Promises 188, 190 and 191 were tried only for safety, and 198 only for one policy on reads.

## The archive's backlog on disk, amendments, and keys checked in shares, at db206ef5 to cb3ef187

Somebody who had written none of these tried them on three or four debug nodes. Each scenario ran once, for one or two minutes, but for one of eleven.

**No row was lost, no answer was wrong, and no gap was silent. One lost file can block moves for as long as the store is away.**

| Find | Now |
|---|---|
| One backlog file that both replicas have lost keeps its partition changing. `cluster drain` and `cluster wait` ran out of time, and `cluster status` names no cause. Only the shipper gives the file up, so this lasts until the store has been back for 10 minutes: 10 min 5 s here. An outage of 12 s so left a gap of 10 min 13 s, for every table. `backup --stop` made the cluster whole in 1.3 s. Payments went on | Open |
| A restart in an outage resets the lag. `cluster status` said "6.2 s behind" after 40 s, though it named the error. Not compared with 0.5 | Open |
| With 200 MB nodes, rows of 200 kB, a backlog at its limit and a wiped node, 83 writes got `53200`, beside 6,458 commits. A run without the wipe had none. 0.5 refused 34 in an outage without the wipe | Open, not traced |

What held:

| Subject | Tried | Checked |
|---|---|---|
| An outage of 40 s | A kill, a wiped node, an added one, a drain, splits from 3 to 24 partitions, half of one node's files damaged or deleted, and then a kill of all | No gap. Five instants from the outage were restored. Each had every commit acknowledged 1.5 s before it, none sent 1.5 s after it, and whole transactions. `CHECKPOINT` then took 22 s and left no file |
| `--max-archive-backlog 5MB` | Writing far past it, with a wiped node | The gap was in the status and the metric, an instant in it was refused, and those before and after it were right. The files reached 8.2 MB |
| Ending an outage | `CHECKPOINT`, `backup --stop`, and `CHECKPOINT` again | The first gave `55000` and named the archive. The files went at the stop, and the second succeeded |
| `--cold-rows tiny` | An outage with a wiped node, splits, pruning at `--keep 20s`, and a standby through its own kill and one of the original's nodes | Seven restores and three promoted standbys had the right rows |
| Amendments | 12 clients and two readers. 16 other kinds of block came once the statement had qualified: reads, scans, savepoints, rollbacks, upserts, a second update. Also a policy, a foreign key, two hot rows, and kills of each node | Every reading of the row fitted one order of commits, and real time. The count was exact. Over 5,000 blocks amended, but only about 300 beside a second hot row |
| Their conditions | Generated columns, a `CHECK` that is reached, `NOT NULL`, lengths, policies on either column, and values from subqueries or stable functions. A new index, column, type or publication, a delete and a new key, each under load | Counts and values were right. No wrong row was stored |
| Keys checked in shares | Deletes, new keys and `TRUNCATE` of the hot row, with no action, `CASCADE` and `SET NULL`; `CASCADE` also with kills | No orphan, and the counter equaled its children. 9,900 jobs ran in shares without kills. The count with kills is unknown, since a restart resets it |

About one in six of the blocks that did more than insert got `40P01`. The test kept changing its statement, so that each was among "the first few" of [the manual](../docs/using/sql.md).

Not tried: S3, a full disk, encryption, power cuts, mixed releases, deferred keys in shares, `--cold-rows real`, and the checker's `--beside doors`.

## Planned restarts and the grace

One debug build of about 38792785 ran clusters of 2 to 6 nodes, with 12 partitions at first and about 50 payments a second. A third of the payments were simple queries, a third were pipelined, and a third were open blocks.
After each case the cluster had to become whole. Every acknowledged payment had to be there once, no refused one could be there, and each balance had to match the payments. Most cases ran once.

**No payment was lost or doubled, and every case ended in a whole cluster. Restarts that are ordered at once can stop all service, and a restart of nearly full nodes refuses payments.**

| Broke | What happened | Script |
|---|---|---|
| Orders at once | Each command found the cluster whole, and the nodes then had nobody to hand over to. They closed their sessions all the same. With two orders, two of three nodes refused logins. With three orders, all did in one try of two, and no payment ran. It ended at `--timeout`, which was 14 s and 9 s here and is 600 s by default. | `orders.py`, `more.py race` |
| Nearly full memory | At 82 to 86% of a 160 MiB limit, no payment was refused before the restarts. During three restarts, 87 got 53200 on three nodes, and 55 on four. On four, 28 more did in the 3 s after the cluster was whole. At 73% none did. The cause was not traced, and it may matter less under a larger limit. | `room.py` |
| The program's file is missing | By address, that is checked only after the handover. The command fails but does not call the restart off. The node refused logins 20 s later, with its 300 s of grace running, and a second command was refused since the cluster was not whole. Killing and starting the node ended it. | `edges.py` |
| `CHECKPOINT` on the leaving node | Each waits for the other. After 30 s `CHECKPOINT` fails with 55000, and the restart goes on. With a shorter `--timeout` the restart is called off. Under repeated restarts one `CHECKPOINT` was still there after 100 s, though its client had timed out at 30 s. | `checkpoint.py mutual`, `beside.py zones` |
| "Cuts no transaction" | A block that was idle for 14 s got 40001, and so did a read-only one. That is the 10 s rule of moves. A block in use for 14 s committed. | `edges.py`, `last.py` |
| A 0.5 node | The refusal is safe, but says only `404 Not Found`. | `beside.py old` |

| Held | |
|---|---|
| Restarts | Each node, by address and on this machine; zones; a replaced program file; a full cluster. |
| Sessions | Open blocks, an open `COPY` and an unsynced pipeline finished. Idle sessions got 57P01, logins got 57P03, and `/readyz` failed. A drained node let a block commit after SIGTERM. |
| A second fault, with a key file | A second node killed, emptied or paused; all killed in a grace. |
| A second fault, with no key | A node killed while a zone was away, or while the prepared node still ran; a leaving node killed midway. |
| The absent node | Back empty, damaged or late; removed while away; prepared and never stopped. A grace of 15 s had ended in a rebuild by 20 s. |
| Replay | A real replay that was throttled to about 8 s kept its grace. When a socket answered for the node without end, the rebuild was done after 182 s. |
| Calling off | At `--timeout`, and 15.2 s after the command was killed. |
| Beside | Splits from 12 to 96 partitions; a drain; an archive, whose restore had all 11,944 payments. |
| Refusals | Two machines, a cluster that is not whole or not finalized, an unknown node or zone, too long a grace. `--list` was right for nodes and zones. |

Not run: TLS, the feed's consumers, cold rows, a standby, blocked UDP, network cuts, heavy load, and a program file that cannot start. Copied bytes were not counted, so "moves no rows" was not checked.
The paused node delayed no payment for over 0.3 s, so that case may have missed the partitions that had one replica. The checker was not shown a planted loss.

## Promises 205 to 214

Somebody who had written none of this tried it on one host, whose load was mostly 60 to 310 on 32 cores. So no wait was judged. Each run was made once.
*Merged* is a trial merge that differs from 85d82402 by having ticketed cuts, and by lacking 9e92e31c. *Final* has the code of 5f6c77f6, but for the order of two variants of a message. Only it was optimised.

**Snapshot tables gave two wrong answers, which 136d7a96 fixes. No other run lost a commit or gave a wrong answer.**

| Find | Now |
|---|---|
| A trigger of `TRUNCATE`, or a cascade's `BEFORE` trigger, could write a snapshot table. One stored a balance from the snapshot, and so undid a payment | Fixed |
| A partition that was added or detached after the cut was read as it is now. A row that had moved there counted twice | Fixed |
| A `cluster restart` that is paused past its lease is refused when it wakes, and calls its restart off. If another command has prepared the same node meanwhile, that is undone too, and its operator is not told | Open. Stopping the node then costs a failover |
| A block that has only read and released a session's advisory lock can give way. Its `COMMIT` then gets `40001`. Not compared with 0.5 | Open |
| On 22 nodes, the checker's first cut of the network stops all links for seconds. Its relay then reads `/proc` once for each link, which is the likely cause. Healthy nodes were failed over, a payment waited up to 15 s, and the cluster was whole after 31 and 39 s | Open, not traced |
| With `--cold-rows tiny`, splits at 1 MB and an archive, the cluster was whole only 96 s after a node was added. That run (seed 108, merged) was stopped after 200 s, with no verdict. Its nodes logged "no node has a sound copy" of 52 files that the archive's task wanted, most before any kill. They had probably been merged away: the archive was whole, and three instants of that time restored with every table readable | [Fixed](lost-files.md#files-that-were-not-lost). They had only been offered |

Every promise held in these runs of `shardline-checker local`, which all had `--read-only`:

| Build | Seed, nodes | Beside | Faults |
|---|---|---|---|
| e62583f6 | 101, 4 | Shares, readers, reports, feed, functions, transfers, ledger | Kills, a pause, a cut, a planned restart, an old disk |
| e62583f6 | 102, 4 | `--cold-rows tiny`, the archive with three restores, reports, feed, ledger, readers | A kill, a pause, a cut, a planned restart, an empty disk |
| Carried blocks alone | 103, 4 | Readers, savepoints, doors, migrations, schema, advisory locks, jobs, feed, constraints. 1,970 branches were carried | Planned restarts, adds and removals, each also with a kill; a drain, a storm |
| Entries in shares alone | 104, 4 | Shares, ledger, doors, transfers, functions, feed, cancel | Kills, a pause, a cut, a planned restart |
| Merged | 105, 22 | Shares, readers, reports, feed, transfers, ledger. 4,417 cuts were ticketed | A kill, pauses, a cut, a planned restart. A second run had only the cut |
| Merged | 107, 21 | Ticketed cuts, 84 splits, two restores, reports, sequences, functions, schema, pages, backfill | An add, and kills of one, two and all |
| Merged | 108, 4 | `--cold-rows tiny`, shares, reports, feed, ledger, readers, savepoints, doors. **It failed `--expect-events`,** since nothing split or was carried, so its restores were not checked | Kills, a pause, a cut, planned restarts, an empty disk |
| 0.5 beside merged | 110, 4 | Shares, reports, feed, ledger, savepoints, transfers, bystanders, migrations, copy | Kills, an add, a drain, a pause, a cut |
| Merged | 111, 4 | 28 splits, carried blocks, shares, three restores, a standby, reports, feed, ledger, readers, savepoints, doors, copy, backfill | An add, kills, a pause, a cut, planned restarts, an empty disk |
| Final | 112, 4 | `--cold-rows tiny`, shares, three restores, a standby, reports, feed, ledger, readers, savepoints, doors, transfers | Kills, a pause, a cut, a planned restart, an old disk |
| Final | 113, 21 | Ticketed cuts, shares, two restores, reports, readers, feed, ledger, functions | Kills, a pause, a planned restart, an empty disk |

By hand:

| Subject | Tried | Checked |
|---|---|---|
| A hot ledger with a global index | 30,000 postings on the merged build, 17,000 jobs in shares, with entries deleted and inserted again. Beside them ran long blocks with savepoints and range locks, splits, changes of the schema, planned restarts, kills and a pause. Again on 21 final nodes, with no change of the schema | Acknowledged and refused commits. Four kinds of report each found the balance equal to the entries, by the index and by a scan |
| Backups | Six under that load, each with a node killed midway | Each went on with its snapshot. Its restore had every earlier commit, and the sums agreed |
| Overload | 479 clients of costly functions, procedures that commit, and blocks on one row, with a kill. 78,000 were refused | A refused one left nothing of its last transaction, and the counts agreed. A role could not raise its priority |
| Running readers | 46 statements with notices, settings, sequences, advisory locks, cursors, `COPY` and hidden writes | No effect was repeated, but for numbers that were drawn and skipped |
| Long scans and lateral joins | 625 random scans of 30,000 rows, and about 290 joins that both accept | Equal to PostgreSQL's, but for one `max` of 0 and -0 |

The test of `moves.rs` in 67e0a14b was read: it only adds assertions and halves a limit. Promise 207 was read and not run.
Not tried: power cuts, zones, TLS, and `cluster finalize` under load. The checks by hand were not shown a planted lie.

## Carried blocks in the simulator

The script of the race `CarriedBlocks` never ended if it killed the gateway of its own client, which 10 of 48 new seeds did. That was the script's fault, and is fixed. After that 30 more new seeds passed.
Seed 800000000144 then showed that a restored cluster took up the branches that its original was carrying, and asked their gateway, which it does not know. It now aborts them.
The mutants `carried-*`, `interrupt-keeps-locks`, `log-handover` and `spare-changes` are caught. No new seeds were run in the other families on the merged code.

A second reader found `time_among_blocks` weaker than it was: it accepts any number of later blocks being evicted, even before the two rounds are over. The changed tests of moves, cold restores and alerts are as strict as before.
