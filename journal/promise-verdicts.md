# A verdict on each promise

At 26b67543, on real processes of an optimised binary. **That is not 0.6's last commit.** The rows marked † were tried by hand, once, on a debug build of 80b3148f.
The checks were written, and the verdicts given, by models. The one that ran them had written none of the database.

Promises 1 to 171 are numbered as in the list that was made at c15f16f2, and [the others](promise-list.md#new-in-release-06) follow on. The verdicts of 0.5 are in this file at 1e39bdb9.

| Promises | Held | Held in part | Broke | of which: seen | known | documented | Not tried |
|---|--:|--:|--:|--:|--:|--:|--:|
| 1 to 171 | 66 | 55 | **42** | 17 | 13 | 12 | 8 |
| 172 to 214 | 14 | 13 | **11** | 6 | 5 | 0 | 5 |
| 215 to 225 | 0 | 8 | **0** | 0 | 0 | 0 | 3 |
| All | 80 | 76 | **53** | 23 | 18 | 12 | 16 |
| The 36 that broke in 0.5 | 7 | 4 | **25** | 11 | 3 | 11 | 0 |

**The goal was under ten broken, and none about data or rights. Both are missed.** No record lost a commit or had a wrong answer.
But 107, 128, 146, 177, 181 and 185 are about lost or old data, and 150, 151, 152, 196 and 198 are about rights or erasure.

- *Held* means only that what was tried showed no breach. *Held in part* means that a part was not tried.
- *Broke* means that a case or a record showed a breach on this binary, however small.
- *Broke (known)* means that nothing showed it here, but an open bug contradicts the promise. The check of 0.5 did not count those, so the totals cannot be compared.
- *Broke (documented)* means that the manual now lists the breach as a limit or a difference. That does not mend it.
- The [seven limits of the fault model](../docs/concepts/promises.md#beyond-one-backup) count as no breach. That alone changed the verdicts on 1, 12, 37 and 40: their cases show what they did.

## Since then

Later commits fixed the stated breach of these promises, in whole or in part. **This is by reading** the commits and their tests, up to b0de5a0b. No check was run again, so the verdicts and totals stand.

| # | Fixed | Commit | The project's test | What is left |
|---|---|---|---|---|
| 152 | Whole | 51b6b769 | `a_certificate_that_the_authority_gave_to_another_makes_no_node` | |
| 166 | Whole | 0da1bec7 | `a_statement_just_under_its_limit_is_answered` | Only one long literal is tested, on a node of 8 GiB |
| 208 | Whole | ea682b40 | `a_command_that_was_paused_does_not_call_off_the_restart_of_another`, `a_checkpoint_gives_way_to_the_restart_of_its_sessions_node` | |
| 49, 188, 210 | In part | a1290363 | `a_crowd_of_costly_blocks_is_served_in_part_and_the_rest_leave_no_trace` | Only a block's first statement takes turns, and not if its session holds an advisory lock. [Of the costliest, none was answered in time](admission.md#a-blocks-first-statement) |
| 48 | In part | a1290363 | The same | The same, and virtual machines are still failed over under load |
| 138 | Perhaps | 5b231d50 | `the_placement_driver_leaves_though_the_balancing_of_other_nodes_is_held_up` | The cause fits the stalled removal, but is not proved to be its cause |

## The repeat after the last fixes

Seventeen runs were repeated at b0de5a0b, with seed 113143. One later change of the server, to whom a starting node asks for lockouts, was not in that binary.
The host's load was 45 to 260, so it again hid many waits. **No record lost a commit or had a wrong answer.** The verdicts were not given again.

| Runs | Result |
|---|---|
| The rig's `one-machine`, `neighbours`, `zones`, `moves`, `upgrade`, `outages`, `dense`, `erasure`, `tls` and `schema` | Held |
| `overload`, and `shares` under overload | Held |
| The checker's `two-disks`, and its run with cold rows, restores and a standby | Held |
| `three` with cold rows | **A wait broke:** a payment took 6.4 s as a node returned, against 1.8 s in the control |
| `splits` with cold rows | **Broke:** the cluster was not whole in time, as before |
| `everything` | **Did not finish.** The checker's history held, with 78,411 acknowledged transactions. The rig's limit of 720 s ended it during the restores, so its own verdicts are missing |

[Six machines](power-cuts-for-0.6.md#with-the-default-settings) ran the same binary through real power cuts, and every promise that was checked there held.

## What was run

All ran on one host of 32 cores, whose load was 60 to 300, with the disks in memory. So a wait was judged only where it kept its limit even so, or where a control in the same run excludes the load.

| | Runs | Acts | Acknowledged | Result |
|---|--:|--:|--:|---|
| [The rig](../tests/faults/README.md): every plan, with seed 96671 | 23 | 215 | 2,701,367 | One restore was refused |
| With `--cold-rows tiny`: `three`, `splits`, `everything`, `erasure` with a key, `schema`, `outages`, `dense` and `overload` | 8 | 64 | 1,010,809 | Three were not whole in time |
| Beside 600 more clients: `shares`, `outages` and `dense` | 3 | 34 | 415,127 | Held |
| On full nodes: `three` | 1 | 11 | 82,667 | Safe. Payments got 53200, as they should |
| With seed 115087: `overload`, `shares` beside 600 more clients, `erasure` with a key, `tls` and `schema` | 5 | 40 | 522,686 | One removal stalled |
| The checker: all of `make test-faults`, and short runs with cold rows, carried blocks, and splits beside the archive | 11 | | 785,176 | Held |
| Its `two-disks`, on three and five nodes | 96 | | | Every row was current or refused |

*Cases* are the reproductions that testers wrote for the bugs of 0.2 to 0.5, which are not in the repository, and those of `tests/known-issues`, now and in 0.5. *By hand* is a script that was run once.
No lie was planted this time, so nothing new shows that these checks can fail. Many older cases of expiry pass only because nobody gives the permission, so 173 and 174 were tried by hand.

Of the testers' 409 cases, 381 pass and 16 are refused with 0A000. One more passes once it names the node to restart. Seven need a binary of 0.3, and were not run.
Four fail: `xmin` is refused, a write without an index holds other rows, so does a job that stores a sum, and `cluster remove` was not yet audited.

Five known issues have cases that compile a simulator or a test. Four of their seeds were run directly, and only that of the 30 splits still fails. The other cases, and the search for a slow seed, were not run.

## What the records found

- **A removal stalled.** In `shares` beside the crowd, with seed 115087 at a load of 210, one partition still used the leaving node after 90 s. Payments went on.
  A doubling of the partitions seems to have begun just as the removal was ordered. That is not traced. Three more runs of that seed, made to trace it, did not stall, which clears nothing. Nor did seven other removals beside a doubling.
  [A review](a-review-before-0.6.md) has since found a cause that fits, and why `everything` split nothing.
- **A restore was refused with no wrong clock,** for 0.2 s of a storm. [Its page](bugs/a-lone-node-keeps-no-time-for-the-archive.md) has the rest.
- **Tiny cold files are copied slowly.** `everything` and `outages` were not whole 90 s after a fault, and `splits` was still doubling after 240 s. The load was 110 to 280.
  In the first, hot payments waited 9.3 s as an old disk returned, against 2.3 s with no fault. A broken trial ends early, so its later acts and its restores were not played.
- `everything` split no partition in either run, though its plan expects that. The rig only prints the count.

## The verdicts

| # | Promise | Verdict | What was tried |
|---|---|---|---|
| 1 | Acknowledged is never lost | held | No record lost a commit. The two cases that broke it in 0.5 still serve old rows, but are now limits of the fault model. For rehearsals, see 181 |
| 2 | Synced on two machines first | held in part | Rig: kills and power cuts of all dropped every unsynced write. No commit was timed against a slow disk, and `--no-direct-io` was not tried |
| 3 | What was read is as durable | held | Rig, checker |
| 4 | Takes effect once | held | Rig, checker |
| 5 | Refused is never saved | held | Rig, checker |
| 6 | Unknown commits once or not at all | held | Rig, checker |
| 7 | A resend is told "duplicate" | held | Rig, checker: payments were sent again under their id |
| 8 | `shardline_outcome` is true and final | held | Rig: `doubts` and `everything`. Cases: a procedure's, and an index's |
| 9 | When it gives NULL | not tried | The hour was not waited for, and no NULL was looked for |
| 10 | A procedure keeps its committed parts | held in part | By hand: a `DO` kept its first part. Not through a fault |
| 11 | A move loses and repeats nothing | held | Rig: moves beside a kill, and beside a kill of all. Checker: adds and removals with kills |
| 12 | A lone node refuses a damaged log | held in part | The case that broke it still serves without the last row, which is now a limit of the fault model. Other damage was tried only in clusters |
| 13 | One order explains all | held | Rig, checker |
| 14 | It fits real time | held | Rig, checker |
| 15 | No pause or clock changes an answer | held | Rig: pauses and clock jumps. Checker: clocks wrong by up to a day, with restores. Cases: wrong clocks beside expiry, the feed and notifications |
| 16 | Guards on a hot row are exact | held | Rig, checker: counters at their floor, also in shares |
| 17 | A hot row's copies are exact | held | Rig, checker: `ledger` |
| 18 | All or nothing | held | Rig, checker: `bulk` replaced 300,000 rows at a time |
| 19 | A snapshot never changes | held | Rig, checker: `--read-only` and `reports` |
| 20 | A block that gave way reads one state | held | Rig: the `idle` clients. By hand: its reads agreed, and its write got 40001 |
| 21 | No read in a block is stale | held | Rig: the reads of refused blocks were judged too |
| 22 | Savepoints | held | Rig, checker: `savepoints` |
| 23 | `COPY`, cancels and timeouts | held | Rig, checker: `copy` and `cancel` |
| 24 | Pages have no phantoms | held | Rig, checker: `pages` |
| 25 | `SKIP LOCKED` | held | Rig: `queue` and `everything` |
| 26 | Splits and layouts change no answer | held | Rig, checker: splits, shares, and tables that were spread afresh |
| 27 | A deposed node is never stale | held | Rig, checker: `beacons` and `wake-alone`. Cases: a woken node's schema and rights |
| 28 | No partial scans | held | Rig: the reports' sums |
| 29 | Errors are true | held | Rig, checker |
| 30 | One machine costs a second at most | broke (known) | It was kept in seven plans. In `one-machine` the longest wait was 0.77 s, at a load of 140. The load hid it in the others. Crowded rows, and more, can take longer |
| 31 | A silent machine costs 0.3 s | held in part | Pauses and cuts cost 0.2 to 0.4 s in `one-machine`, at a load of 140. Not without UDP |
| 32 | Others hardly notice | not tried | The load would hide it |
| 33 | A one-shot transaction is retried | broke | The rig's got no error from one machine's fault. A message with `SHOW` or a cursor still gets 40001 |
| 34 | Whole again within 90 s | broke | Jitter still slows a rebuild to 6 kB a second. Without cold rows the cluster was whole after every fault. For the trials in which it was not, see 138 and 201 |
| 35 | A node that soon returns copies no rows | not tried | Such returns were safe, but copied rows were not counted |
| 36 | A slow machine is failed over | broke (known) | Rig: slow machines kept the limit of 5 s in four plans, at loads of 130 to 290. A disk just under 100 ms is kept, and starved nodes are failed over needlessly |
| 37 | A bad disk is never served | held | Rig, checker: empty, old and damaged disks. The lone old disk without `--join` is still served, which is now a limit of the fault model |
| 38 | After an outage, starting is enough | broke (known) | So in the rig and the checker. The wait for a removed member is now a limit of the fault model. A few simulated seeds stall. The two in the case no longer do, but changes redraw them |
| 39 | One disk lost, and others stopped | held | Rig, checker: the bad disk returned first, and nothing was lost. Beside a rehearsal's disk partitions still wait, which is a limit of the fault model |
| 40 | Two disks lost: refused or current | held | Rig, and 96 trials of the checker: no row was old. With the witness away old rows are still served, which is now a limit of the fault model |
| 41 | A zone costs as much as a machine | held in part | Rig: `zones` and `everything` were safe. Loads of 80 and 230 hid the waits. Not at the peak |
| 42 | Roles in three zones | held in part | Rig: a machine was lost after a zone, and the cluster was whole after each return. The roles' places were not read |
| 43 | Of the last two zones one goes on | held in part | Rig: `lose-zone-and-cut` was safe. Which one went on was not checked |
| 44 | A nearly full disk | held | Rig: `short-disks` |
| 45 | A log that cannot be written | held in part | Rig: full and stalled disks were failed over. The unit was not run |
| 46 | A full node reads and deletes | broke | A delete of 100,000 rows still gets 53200. On full nodes of 300 MiB, so did 5 of 85 deletes of 2,000 rows |
| 47 | A full node sheds replicas | held in part | Cases: a crash and a restart at 90%. The thresholds were not measured |
| 48 | Overload is refused, with no failover | broke | The costly calls that broke it are now refused. In blocks they are not; see 210. Virtual machines are failed over under load |
| 49 | An overloaded cluster sheds the excess | broke | The resent statements that broke it now get 40001. In blocks, 32 of 8,566 tries were answered, and none was refused |
| 50 | Deadlocks are broken | held in part | Cases: over ten of deadlocks and starvation. No rings were built |
| 51 | PostgreSQL's answers | broke (documented) | All the testers' SQL cases agree with PostgreSQL or are refused. All the cases of known differences still differ, the five of 0.5 among them |
| 52 | What is missing gets 0A000 | broke (documented) | Six missing features got it, also under a handler. `UNLOGGED`, a fill factor and a BRIN index are still accepted and ignored |
| 53 | What a statement and its functions see | held in part | Only the testers' cases |
| 54 | Keys hold across shards | held in part | Rig, checker: `constraints`. No exclusion constraint raced |
| 55 | Deferred constraints | broke (documented) | Checker: `triggers` held. A partition's deferrable key is still checked at once |
| 56 | A trigger fires once | held in part | Rig, checker: `triggers`. Not their order |
| 57 | Domains | held in part | Only the testers' cases |
| 58 | Indexes give a scan's answers | held in part | Rig, checker: global, local and GIN ones. Not those on expressions |
| 59 | An index that is built beside traffic | held | Rig, checker: `backfill` |
| 60 | A failed `CREATE INDEX` | held | By hand: a duplicate, with and without `CONCURRENTLY` |
| 61 | Big joins are spread | held in part | Cases: two big joins were right. Passes were not counted |
| 62 | Partitioned tables | held in part | Only the testers' cases |
| 63 | A sequence never repeats | held | Rig, checker: `sequences` |
| 64 | Draws fit real time | held | Rig, checker |
| 65 | No two entries follow the same one | held | Rig, checker |
| 66 | A change of schema is a transaction | held | Rig, checker: `schema` and `functions` |
| 67 | Racing changes have one order | held | Rig, checker: `designs` and `migrations` |
| 68 | Definitions keep their meaning | broke (documented) | The testers' cases pass. The check that 0.3 retyped was not tried again, for lack of that binary. Nothing has fixed it |
| 69 | A changed view fails its open users | held in part | By hand: a view. No routine or type |
| 70 | An open transaction holds only its rows | broke (documented) | Checker: `bystanders` held. A write without an index still holds the table's other rows, and so does a job that stores a sum without naming snapshot tables |
| 71 | A report holds up nobody | held | The five reports that broke it held a payment for 0.01 s each. A report that is not `READ ONLY` gives way as in 72 |
| 72 | A block that has only read gives way | held | The later query that broke it now gives way. Rig, checker: `idle` and `readers` |
| 73 | A change of schema costs a few trips | broke | Beside a change's paused coordinator 4 of 12 payments waited, and none in the control |
| 74 | A reference write holds only its rows | broke (documented) | Small writes cost under 0.01 s. One of 300,000 rows held other payments for 0.10 and 0.17 s, against 0.01 and 0.17 at a load of 80. The manual still says that it stops the cluster |
| 75 | A bulk write holds only its rows | broke | Among overlapping idle blocks, a table's update still held another row for 2.0 s |
| 76 | An index holds up no writer | broke (known) | The queue behind an index on a hot value is gone. Rare waits of seconds beside its build are not traced |
| 77 | Unrelated changes do not wait | held in part | By hand: two at once, and not 32 |
| 78 | Additions run side by side | held | By hand, and the case of blocks that also set a timestamp |
| 79 | A hot row's lock crosses no network | held in part | The indexed clock and the uncached id that broke it no longer queue. The forms that the limits still list were not tried |
| 80 | A key's check locks only that key | held | By hand: a parent was updated, and could not be deleted, under an open child |
| 81 | `lock_timeout` and `NOWAIT` | broke | The open migration that broke it no longer does. `NOWAIT` on a scan waits for another's locked scan |
| 82 | Up to 256 rows are locked in order | held in part | Cases: ordered locks had no deadlock. Beyond the promise, a join and a queue of 400 jobs still have one |
| 83 | A costly statement gives way | broke (known) | Cases: a `CASE` of 240,000 branches, casts and operators gave way. A change of very many tables still holds a node. Its case showed failovers, at a load of 145 that hides their cause |
| 84 | A storm of logins | held in part | Case: 8,000 clients got in. No payment was timed |
| 85 | The wire protocol | broke (documented) | The testers' cases pass. A batch that times out still loses its earlier rows, and a deferred notice follows its tag |
| 86 | No request crashes a node | held in part | No node crashed in any record or case. No requests were fuzzed. The one silent end in the known issues did not recur |
| 87 | No client passes the memory limit | broke | Over ten of the testers' cases stayed within it. Expiry beside retried inserts took a node of 200 MiB to 206 |
| 88 | Cancels and hang-ups | broke | Rig, checker: `cancel` held. In an outage only the built-in superuser can end another's session |
| 89 | `ROLLBACK TO` revives a block | broke | After a timeout it still gets 40001, and a restored row stays locked |
| 90 | Idle and silent sessions end | held in part | Case: a vanished client lost its lock. Not a stalled `COPY` |
| 91 | Encodings and settings | held in part | Only the testers' cases |
| 92 | An advisory lock has one holder | held | Rig, checker: `advisory-locks` |
| 93 | Its waiters are served in order | held | By hand: six on three nodes, after a hang-up. Case: a dead node's lock is freed |
| 94 | Drivers and frameworks run unchanged | held in part | Cases: drivers prepare again after a new column. No framework was run |
| 95 | `pg_dump` restores | broke (documented) | The testers' dumps load. Two views from 0.2 still do not |
| 96 | The feed has every commit | held in part | Rig, checker and PostgreSQL's subscribers had everything. The switch and the inherited slot that broke it now pass. Not Debezium. For what is left of that slot, see 177 |
| 97 | The feed's order | held | Rig, checker, and `ticketless` |
| 98 | LSNs rise, and repeat | held | Rig, checker: `feed` and `batches` |
| 99 | A consumer resumes anywhere | held | Rig, checker |
| 100 | Filters and column lists | held in part | By hand: one row filter. No column list |
| 101 | A lost slot says so | held in part | Cases: big transactions lose no slot. None was lost on purpose |
| 102 | No change of schema is dropped | not tried | |
| 103 | Logical messages | held in part | Case: a heartbeat. Not a big one |
| 104 | Notifications | held | Rig: the listeners |
| 105 | Only expired rows expire | held | Rig, checker: `expiry`. Cases: fast clocks and time zones |
| 106 | Expired rows go within a minute | broke (documented) | They did by hand. A quiet consumer that has switched still holds them. The renamed publication needs 0.4, and was not tried |
| 107 | Only acknowledged rows expire | broke (documented) | By hand: a disabled subscription held its rows through an outage. With the owner's permission, a subscriber that advances its origin still loses rows |
| 108 | Expiry is paused when it must be | held | The subscription that broke it is now paused, though expiry had been resumed before. See 174, which replaces this |
| 109 | `publish_expiry = false` | held in part | By hand: the subscriber kept expired rows, and lost one that a client deleted. No cascades |
| 110 | A backup is consistent | held | Rig: `backup-and-kill` |
| 111 | A backup restores everything | broke | The testers' cases restore. A policy whose table was renamed to its alias does not, and a check of another time zone comes back `NOT VALID` |
| 112 | A restore checks, and names what it lacks | held in part | It named both of those. No damaged backup was tried |
| 113 | Backup and restore outlast a node | held | Rig: a kill in a backup. Case: a lost reply in a restore |
| 114 | The archive restores any instant | broke | All 37 instants that were restored were right. Three were refused after wrong clocks, and one with no wrong clock; see above |
| 115 | That instant is within 1 s | held | Rig, checker: also with wrong clocks |
| 116 | It is a state that the cluster had | held in part | Each was closed under reads. The order of unrelated commits is a limit of the fault model, and was not judged |
| 117 | Payments never wait for the archive | broke (known) | Cases: they went on beside a store that was away. They do wait for one that works too slowly. Instructions were not counted |
| 118 | No gaps in the archive | held | Rig, checker: failovers, moves, splits and restarts. Cases: late, throttled and failed writes |
| 119 | Damage is named | held in part | Cases: a short segment and a second label. No flipped bits |
| 120 | `--continuous` and `--finish` | held in part | Instants were restorable as the first returned. Not the second |
| 121 | `restore --table` | held | Cases: four, with changed types and rights |
| 122 | The archive's encryption | held | By hand: no row was in the clear, the directory was private, and a missing or wrong key was refused |
| 123 | A copy never spoils the archive | held in part | Case: a clone that misses one read. No snapshots of disks |
| 124 | A standby follows | held | Checker: its nodes were killed and paused meanwhile |
| 125 | A promotion has all that it shows | held | Checker: promoted under load, also with cold rows |
| 126 | `promote` names a dead node | broke (known) | The death during a crossing that broke it is now named. One just as a node restarts on a new copy is not |
| 127 | A planned switch loses nothing | held | By hand: the standby had all 300 rows |
| 128 | A deposed cluster is not stale | broke (documented) | Unfenced, it still answered with an old row 10 s after the promotion |
| 129 | A standby at a gap can be promoted | held | The crossing that broke it now leaves a copy to promote |
| 130 | Two releases serve together | held | Rig: `upgrade`, with 0.5 and this release, through finalizing |
| 131 | New features wait for finalizing | held | By hand: policies, limits on sessions and rights on columns got 0A000 |
| 132 | Older releases' clusters open | not tried | Only 0.5's binary was at hand |
| 133 | Older releases' backups restore | not tried | But for the views of 95 |
| 134 | A release that cannot, stops | held | By hand: 0.5 on a finalized directory stopped, said why, and left its log |
| 135 | `finalize` is refused too early | held | By hand: refused with an old member, and with a dead one. 0.5 then stopped |
| 136 | `finalize` rebuilds old values | not tried | |
| 137 | The package | not tried | |
| 138 | A move costs brief waits | broke | Rig: `moves` and four other plans kept the limit of 1 s, at loads of 140 to 280. Once, after overload, a removal had not ended after 90 s; see above |
| 139 | Only a leaving node's clients notice | broke (documented) | So in the rig, and in the case of a planned restart. A job with snapshot tables gets 40001 for a move |
| 140 | An idle client delays a move by 10 s | held in part | Cases: idle snapshots and blocks. The 10 s were not measured |
| 141 | Commands can be repeated | held in part | Rig: moves were repeated after a kill of all. Not each signal |
| 142 | `cluster wait` is true | held | Rig: `two-disks`. By hand: a dead node, and a drained one |
| 143 | Old rows only on an order | held in part | Cases: `forget` beside a damaged log, and two empty disks |
| 144 | Replacing a machine loses nothing | held | Checker: `replace` and `forget` |
| 145 | An old directory stops after a loss | held in part | Only the testers' cases |
| 146 | Strangers' disks are turned away | broke (known) | Cases: a started copy, a replaced node and a rehearsal's disk were. See 181 |
| 147 | Machine labels | held in part | Case: `cluster wait` and two replicas on one machine |
| 148 | The rate of rebuilds, and `--cores` | held in part | Rig: `rebuild`, and new cores at each start. The rate was not measured |
| 149 | Splits | broke | They were safe in the rig and the checker. One idle block still holds up all later splits |
| 150 | No role does what it has no right to | broke | No case read or changed anything. A tenant can lock a hidden row; see 198 |
| 151 | A revoke holds at once | broke (known) | Rig, checker: `rights` held, and the woken node of 0.5 now answers truly. Before finalizing, a node that is cut off lets a role use up a sequence's numbers |
| 152 | TLS and tokens keep outsiders out | broke (known) | Rig: `tls`. Cases: strangers, and an expired certificate. Another tester read that this binary's peer port admits any certificate of its authority. 51b6b769 has since fixed that |
| 153 | Only loopback without `--certs` | held in part | By hand: the SQL port |
| 154 | Logins prove a password | held in part | Rig, checker: changed passwords. By hand: a wrong one. Not the superuser's rules |
| 155 | SIGHUP loads certificates | held in part | Rig: `new-authority`. No bad files, and no warning |
| 156 | A definer lends no rights | held in part | Only the testers' cases |
| 157 | Background code has its owner's rights | held | Cases: expiry's triggers, a refresh and a restore |
| 158 | Errors show no hidden rows | held in part | Cases: a constraint's error, and a failed cast through a view |
| 159 | Who sees and ends sessions | held in part | By hand: a guest saw no statement, and could not end a superuser. Not keys |
| 160 | No passwords or constants in logs | held in part | By hand, and one case: a few forms |
| 161 | The audit log has every use | held in part | The testers' cases pass, but for operators' orders; see 223. Reading the archive's files is outside the promise, as its page says |
| 162 | Statistics cover the cluster | held in part | The timeout that broke it is now counted for its own statement. Rig: the `monitor` clients, whose rows are not judged |
| 163 | Health checks | held in part | `/readyz` failed in an outage, a planned restart and without an audit log. `/healthz` answered in a replay. Not the alerts |
| 164 | 220,000 a second with a p99 of 10 ms | broke (known) | Not run. 200 virtual machines do not hold it |
| 165 | 3 TB, and 1,000 machines | broke (known) | Not run. 1,000 simulated nodes fall behind |
| 166 | Sizes | broke | Rows and built values were refused beyond their limits. A statement of 15.9 MiB still gets 53200 |
| 167 | Nesting and operands | held | By hand: under and over each, and a costly expression |
| 168 | A statement's memory | broke (known) | By hand and in cases, big ones got 53200. Others can get it beside such a one |
| 169 | `--max-connections` | held in part | By hand: the limit, and a superuser beyond it. Case: strangers |
| 170 | Big transactions get 54000 | held in part | By hand: 400,001 reference rows. Not the feed's limit |
| 171 | A session's limits | held in part | By hand: prepared statements and advisory locks were refused beyond 50,000. A 10,001st channel was accepted. Not portals or savepoints |
| 172 | Every route of a write is alike | held in part | Checker: five kinds of work. Cases: two upserts. The pairs of routes were not run |
| 173 | Published rows need a permission | held | By hand, with a PostgreSQL subscriber: rows went only with it, and once acknowledged. For its exception, see 107 |
| 174 | What ends that permission | held in part | By hand: it outlasted an outage, and 11 changes each ended it. Case: a restore. Not a promotion, nor before finalizing |
| 175 | `shardline.as_expiry` | held | By hand: another role and `TRUNCATE` were refused, and the owner's delete was not published |
| 176 | A switch gets the backlog | held in part | Checker: `switches`. The case of a new filter. No table was rewritten |
| 177 | A consumer after a restore | broke (known) | The case of 0.5, and that of a promotion, pass. Two clusters' positions can still coincide, and changes are then skipped |
| 178 | No gap, and no dropped changes | held in part | As 118. The memory that an outage keeps was not measured |
| 179 | Credentials in a file | not tried | |
| 180 | A standby crosses a gap | held in part | Two cases of 0.5, each with one gap |
| 181 | A rehearsal's disk is noticed | broke (known) | Checker: `after-rehearsal`, and two cases. It can be missed beside one good machine, by the model, or before finalizing |
| 182 | No wait beside one old disk | held | Rig, checker: `old-disk-in-outage` |
| 183 | `cluster wait` names a drained third | held | By hand, and its case |
| 184 | The former replica takes it back | broke (known) | Two kills and storms were safe. If that replica has restarted, the partition waits |
| 185 | Old rows only in the listed cases | broke (known) | No record had any. The two cases of 181 are not on that list |
| 186 | 0.5 is upgraded node by node | held in part | Rig: `upgrade`. No earlier release |
| 187 | Records and cursors are refused if unsure | held in part | Cases: the two records of 0.5, and older cursors |
| 188 | Overload serves its capacity | broke | Rig: refused payments left nothing. Case: 9,000 clients were served or refused. Costly blocks are not; see 210 |
| 189 | `--max-queue-wait` | held in part | Of 9,625 costly tries, 64 took over 1.5 s, at a load of 90 that hides their cause |
| 190 | Clients that reconnect get in | held | Case: 8,000 of them. Rig: 200 that kept hanging up |
| 191 | Gaps between a link's writes | held in part | Rig: `delay` and `slow-machine`, for safety only |
| 192 | A rebuild reserves its room | broke (known) | Cases: nodes at 90% stayed within their limits. A replica with the latest log still takes the rows, and a log that is set aside can block a rebuild |
| 193 | While a rebuild waits | held in part | Rig: full nodes lost nothing. The 64th was not measured |
| 194 | Groups on a hot row | held | Rig, checker: `ledger`, and the ids of the crowd's entries |
| 195 | `--key-file` | held | Rig: `erasure` with a key found no row in the clear. By hand: a node without its key did not start, and kept its log |
| 196 | `CHECKPOINT` erases | broke | Rig: no deleted row was left. A dropped column's values are |
| 197 | `CHECKPOINT` loses nothing | held | Rig: `erasure`, twice. Case: it failed with 55000 after 32 s |
| 198 | Policies bind every read and write | broke | No hidden row was shown. A tenant locked another's row, whose payment then timed out |
| 199 | A change of policy holds at once | held | Rig: `erasure` |
| 200 | An outage of the store leaves no gap | held in part | Case: a restart in one. The backlog's limit was not reached |
| 201 | Cold rows are archived and split | broke | Every answer and restore was right. With `tiny` files, three of eight trials were not whole in time; see above |
| 202 | A paused table keeps loaded rows | held | By hand, and two cases |
| 203 | Limits on a role's sessions | held | By hand: a role's, and a database's |
| 204 | Blocks share a hot row | held | Checker: `doors`, with amended rows. The case of a timestamp |
| 205 | Snapshot tables | held in part | Rig, checker: `readers`. No route of writing was tried |
| 206 | A running reader gives way | held | As 71, and `readers` |
| 207 | A file is let go only on an order | not tried | |
| 208 | One planned restart at a time | broke | By hand: a second was refused, and `--cancel` worked. A `CHECKPOINT` held one up for 32 s. A paused command can call off another's |
| 209 | An index on a split counter | not tried | |
| 210 | Costly work takes turns | broke | One-shot transactions did, and were refused. Of 5,460 costly blocks 18 were answered in 1.5 s, and none was refused |
| 211 | A move carries an open block | held | Checker: branches were carried beside `savepoints`, through an add, a drain and restarts |
| 212 | A long scan on a spare thread | not tried | The load left no CPU idle |
| 213 | A backup keeps its snapshot | held in part | Rig: `backup-and-kill`. Whether the snapshot was the same was not checked |
| 214 | Ticketed cuts | not tried | No cluster had over 20 nodes |
| 215 | Rules for logins | held in part | †Rules by role, membership and address, in a file with a BOM, tabs and CRLF. No TLS |
| 216 | A bad file of rules changes nothing | held in part | †A bad line at SIGHUP kept the old rules. Not at a start |
| 217 | Clients' certificates | not tried | |
| 218 | The PROXY protocol | held in part | †Version 1: the address counted in the rules. A header from another address, and none from the named one, were refused. Not version 2 |
| 219 | Lockout | held in part | †Three wrong passwords on three nodes locked a role on each. It could not lift that itself. No parallel guesses, and no faults |
| 220 | A refusal shows nothing | held in part | †A locked role's refusal was that of a wrong password, after 0.1 s. No missing role |
| 221 | The peer port demands a node's name | not tried | |
| 222 | Outcomes in the audit log | held in part | †A commit, a rollback, a savepoint and an error had true outcomes. No faults |
| 223 | Operators' orders are audited | held in part | †A drain was logged with its answer. No tokens. On the optimised binary `cluster remove` still left no line |
| 224 | Named tokens | not tried | |
| 225 | A database's size limit | held in part | †Eight ways to grow got 53400 at 2 MB. The owner could not lift it, and deletes and another database went on. No faults, and one client |
