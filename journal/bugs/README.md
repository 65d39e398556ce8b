# Bugs

Each page tells how a bug of a release from 0.2 (f939824) to 0.6 (5cc6f0e2) showed, what caused it, how it was fixed, which test shows it and what the fix cost.
What is still open is in the [known issues](../../docs/reference/known-issues.md). The pages named `open-…` have the causes of some.

## What the fixes cost together

f939824 against 9f3ed39, which has a fix for every numbered finding but lacks most of the later ones. Both were built by `cargo build --release`, and ran in turn,
three times each, on an otherwise idle 32-core VM: 16 nodes, and the load. Medians, with their ranges.

| Work | | f939824 | 9f3ed39 |
|---|---|---|---|
| Kestrel, flat out: 200,000 riders, 1,024 clients, 6 s | Cross-shard tx/s | 42,900 (42,600–43,000) | 41,600 (38,800–43,300) |
| | Their p99, ms | 21.4 (21.1–22.7) | **24.1** (23.7–24.3) |
| The same with `running-balance` | Cross-shard tx/s | 35,600 (35,400–40,400) | **33,600** (32,300–34,700) |
| | Their p99, ms | 35.8 (33.3–39.7) | **45.8** (45.1–55.8) |
| Updates of one row of a published table: 32 clients of one node, 4 s | tx/s | 16,900 (16,500–16,900) | **12,400** (11,500–12,400) |
| Inserts with a `bigserial` key, likewise | tx/s | 8,800 (8,700–9,600) | 9,100 (8,700–9,300) |

Only Kestrel's cross-shard transactions were recorded, which are about a third of all.

The same again for 337ed92, which has most of the later fixes too. Kestrel is 11% slower than at f939824; which fixes cost that was not traced.

| Work | | f939824 | 337ed92 |
|---|---|---|---|
| Kestrel, flat out | All tx/s | 116,600 (112,100–118,000) | **104,300** (103,700–106,600) |
| | Cross-shard p99, ms | 23.3 (21.4–25.5) | 25.2 (24.5–26.8) |
| The same with `running-balance` | All tx/s | 99,500 (97,000–100,500) | **94,000** (92,200–94,600) |
| | Cross-shard p99, ms | 37.6 (37.6–39.9) | 34.8 (32.6–36.9) |
| Updates of one row of a published table | tx/s | 16,500 (16,500–18,200) | **13,400** (12,900–14,100) |
| The same, over 10,000 rows | tx/s | 16,000 (15,700–16,100) | **12,000** (11,800–12,400) |

And for 2df4f4b, on another such VM. Kestrel is 13% slower there, and 16% with `running-balance`.

| Work | | f939824 | 2df4f4b |
|---|---|---|---|
| Kestrel, flat out | All tx/s | 123,600 (122,500–136,900) | **107,000** (100,800–116,000) |
| | Cross-shard p99, ms | 20.5 (20.4–21.6) | **24.3** (24.3–25.9) |
| The same with `running-balance` | All tx/s | 111,300 (105,800–117,000) | **93,700** (88,000–99,000) |
| | Cross-shard p99, ms | 30.9 (28.5–33.3) | **41.7** (38.4–42.8) |
| Updates of one row of a published table | tx/s | 18,500 (18,300–19,400) | **13,800** (13,700–14,400) |
| The same, over 10,000 rows | tx/s | 17,100 (15,200–17,100) | **11,300** (11,300–12,300) |

Last, d547af5, on a VM whose host was busy: its processors waited 26 to 96 s in each run of 26 s, and longer in d547af5's. So this is **too noisy to say** whether the fixes since 2df4f4b
cost more. As measured, Kestrel is 23% slower, and 25% with `running-balance`.

| Work | | f939824 | d547af5 |
|---|---|---|---|
| Kestrel, flat out | All tx/s | 61,300 (57,300–93,600) | **47,100** (41,000–56,300) |
| | Cross-shard p99, ms | 54 (32–78) | 77 (62–116) |
| The same with `running-balance` | All tx/s | 87,400 (66,000–93,200) | 65,900 (46,300–79,400) |
| | Cross-shard p99, ms | 51 (38–57) | 54 (46–84) |
| Updates of one row of a published table | tx/s | 15,300 (13,200–15,800) | **9,700** (9,300–10,400) |
| The same, over 10,000 rows | tx/s | 10,500 (10,500–14,900) | **8,300** (7,900–10,200) |

**Availability.** After two of a partition's nodes have restarted, recovery also waits for up to six other members. Commits to published tables need partition 0.
A full backup replica stops inserts at its primary. Expiry goes by the slowest clock. Replacing a function or a type, or revoking a right, gives `40001` to the open
transactions that have used it. A cluster on one machine syncs twice for each commit. `backup` and `restore` first build the schema, which takes time.
A deferred trigger's function that is [replaced to read more columns](sql-a-deferred-trigger-gets-part-of-a-row.md#cost) fails the transactions whose additions have yet to fire it.
A block in one partition that has read the catalog and written [makes one more round trip](schema-a-step-outlasts-its-blocks-catalog-read.md#on-a-deposed-node) for each step.
A table that leaves a publication [still waits for its slots](expiry-forgets-a-table-that-left-its-publication.md#cost) before its rows expire.

**Formats and protocols.** All new messages and records wait for cluster version 3, so the fixes that need them do too. The latest are the message
[`Lossy`](a-machine-that-loses-what-it-receives-is-kept.md#cost), the catalog's list of [tables that have left publications](expiry-forgets-a-table-that-left-its-publication.md#cost),
and the feed's event for [`TRUNCATE … CASCADE`](the-feed-omits-truncates-cascade.md).

**Refusals.** Some things that gave a wrong result now give `0A000`. Those most likely to be met are [some cursors and row limits](clients-cursors-over-writers-are-refused.md)
over a function that writes, and a binary array whose lower bound is not 1, unless [an old JDBC driver](clients-old-jdbc-arrays-are-refused.md) sends it.
Some that 0.2 accepted now get PostgreSQL's error: [changing a table under an open cursor](sql-a-cursor-misses-changes-to-its-tables.md#cost), [a `RETURN QUERY`](sql-return-query-rounds.md) or [a returned row](sql-a-returned-row-is-rounded.md) that would be rounded,
and [`REINDEX` or `CLUSTER` by a role that is not the owner](anyone-may-reindex.md).

## Found by reading and attacking release 0.2

- clients-1: [`ROLLBACK TO` revived a transaction that had lost its writes](clients-1-savepoint-revives-a-lost-transaction.md)
- clients-2: [A Sync that followed a Flush was never answered](clients-2-sync-after-flush-is-never-answered.md)
- clients-3: [Parameters were typed and read under an old schema or old settings](clients-3-parameters-read-under-an-old-schema.md)
- clients-4: [`COPY` filled the wrong columns, and rows came under other names (clients-4, sql-8)](clients-4-columns-under-other-names.md)
- clients-7: [A small pipeline passed the memory limit](clients-7-a-small-pipeline-passes-the-memory-limit.md)
- clients-8: [`COPY` dropped a file with carriage returns, and stored zero for an interval](clients-8-copy-drops-or-changes-data.md)
- clients-9: [A parameter's declared type was ignored if it was a user's](clients-9-declared-type-is-ignored.md)
- clients-10: [An 08007 that a function raised ended the block](clients-10-raised-08007-ends-the-block.md)
- clients-11: [Temporary tables outlived their end](clients-11-temporary-tables-outlive-their-end.md)
- clients-12: [Portals and savepoints did not know of each other](clients-12-portals-ignore-savepoints.md)
- clients-13: [Notifications were ordered by the sender's clock](clients-13-notifications-follow-the-clock.md)
- clients-14: [`RESET ROLE` went to the login role, and not to that of `ALTER ROLE … SET role`](clients-14-reset-role.md)
- clients-14: [Smaller differences from PostgreSQL that were not listed](clients-14-smaller-differences.md)
- crashes-1: [`LISTEN` in a migration stopped the cluster](crashes-1-listen-in-a-migration-stops-the-cluster.md)
- crashes-2: [A renamed label of an enum was stored again](crashes-2-a-renamed-label-is-stored-again.md)
- crashes-3: [The last part of `COMMIT` ignored timeouts and termination](crashes-3-commit-ignores-timeouts.md)
- durability-1: [Two empty disks and a node that was down served old rows](durability-1-two-empty-disks-serve-old-rows.md)
- durability-2: [A started copy of a node overwrote the real cluster](durability-2-a-started-copy-overwrites-the-cluster.md)
- durability-3: [A replaced machine that woke was not fenced](durability-3-a-replaced-machine-is-not-fenced.md)
- durability-4: [A backup that was called whole could not be restored](durability-4-a-whole-backup-cannot-be-restored.md)
- durability-5: [`restore` dropped a database that had rows](durability-5-restore-drops-a-database-with-rows.md)
- durability-6: [`PGDATABASE` left the other databases out of a backup](durability-6-pgdatabase-narrows-a-backup.md)
- durability-7: [After the catalog was lost, a new table had an old table's rows](durability-7-a-new-table-has-the-rows-of-a-lost-one.md)
- durability-8: [Large rows kept a new backup from ever filling](durability-8-large-rows-keep-a-backup-from-filling.md)
- durability-9: [A restore changed a trigger, a view and a sequence](durability-9-a-restore-changes-answers.md)
- durability-10: [A node that returned never joined, and `forget` then split the cluster](durability-10-a-node-that-returns-never-joins.md)
- durability-11: [`cluster wait` succeeded with writes unwitnessed](durability-11-cluster-wait-succeeds-without-the-witness.md)
- durability-12: [`restore` did not survive a lost reply](durability-12-restore-does-not-survive-a-lost-reply.md)
- durability-13: [A full node could not be backed up](durability-13-a-full-node-cannot-be-backed-up.md)
- durability-14: [Two drains at once left every commit on one disk](durability-14-two-drains-leave-one-disk.md)
- isolation-1: [A function saw a state that never was, and looped for ever with its locks](isolation-1-a-torn-read-loops-for-ever.md)
- isolation-2: [`SKIP LOCKED` reached into a query of `WITH`](isolation-2-skip-locked-reaches-into-with.md)
- isolation-3: [A duplicate in a reference table was reported without a lock](isolation-3-a-duplicate-in-a-reference-table-is-not-locked.md)
- isolation-4: [`FOR UPDATE` and `FOR SHARE` on a reference table excluded nobody](isolation-4-row-locks-on-a-reference-table-exclude-nobody.md)
- known-2: [Two old disks and a paused witness served old rows](known-2-two-old-disks-and-a-paused-witness.md)
- known-5: [Suspended portals and backup replicas passed the memory limit](known-5-portals-and-backups-pass-the-memory-limit.md)
- known-6: [Listed "differences" wrote or answered wrongly](known-6-listed-differences-that-were-wrong.md)
- known-9: [A dump changed what `citext` comparisons mean](known-9-a-dump-changes-citext-comparisons.md)
- known-11: [Contended transactions stood still in cycles that no probe saw](known-11-cycles-through-lock-queues.md)
- known-11: [The promised second was missed in the simulator](known-11-the-second-is-missed.md)
- operations-1: [The schema in `schema.table.column` was ignored](operations-1-the-schema-of-a-column-is-ignored.md)
- operations-2: [`publish_expiry = off` meant on](operations-2-an-unquoted-option-is-read-as-on.md)
- operations-3: [Expiry ran an ordinary role's trigger as the superuser](operations-3-expiry-runs-a-trigger-as-the-superuser.md)
- operations-4: [A stale stored setting locked its role out](operations-4-a-stale-setting-locks-a-role-out.md)
- operations-5: [`REVOKE` on built-in objects succeeded and did nothing](operations-5-revoke-on-built-ins-does-nothing.md)
- operations-6: [Clauses were accepted and dropped](operations-6-clauses-that-are-dropped.md)
- operations-7: [The upgrade gate missed functions, and guarded the wrong release](operations-7-the-upgrade-gate-missed-functions.md)
- promises-1: [A fast clock, or a time zone, expired live rows](promises-1-a-fast-clock-or-a-time-zone-expires-live-rows.md)
- promises-2: [The feed sent a commit before one that was acknowledged earlier](promises-2-the-feed-reverses-commits.md)
- promises-4: [A change that waited for an idle transaction stopped the whole table](promises-4-a-waiting-scan-stops-the-whole-table.md)
- promises-5: [Those who waited for an idle transaction's row held up its whole partition](promises-5-waiters-hold-up-their-partition.md)
- promises-6: [Planned moves aborted other nodes' transactions and reports](promises-6-planned-moves-abort-transactions.md)
- promises-8: [A dead machine's advisory and table locks were kept for 3 s](promises-8-a-dead-node-keeps-advisory-locks.md)
- promises-9: [A node that was cut off said that a database did not exist](promises-9-cut-off-node-denies-a-database.md)
- promises-10: [A payment that nobody had canceled failed with 57014](promises-10-canceled-by-nobody.md)
- promises-12: [With `--certs`, a node whose clock read 1970 could not rejoin](promises-12-a-clock-at-1970-cannot-rejoin.md)
- promises-13: [A machine that dropped only big packets held up payments for 4 s](promises-13-big-packets-are-dropped.md)
- schema-1: [Writes that waited for a swap went into the old partitioned table](schema-1-writes-go-into-a-swapped-partitioned-table.md)
- schema-3: [One transaction ended every slot, and expiry then deleted what was never delivered](schema-3-one-transaction-ends-every-slot.md)
- schema-4: [One idle transaction with a waiter stopped the feed](schema-4-a-waiter-stops-the-feed.md)
- schema-5: [A large reference table flooded the nodes](schema-5-a-large-reference-table-floods-the-nodes.md)
- schema-6: [A read that pruned every partition locked nothing](schema-6-a-read-that-prunes-every-partition-locks-nothing.md)
- schema-7: [`VALIDATE` marked a broken foreign key valid](schema-7-validate-marks-a-broken-foreign-key-valid.md)
- schema-8: [`setval` forward repeated numbers](schema-8-setval-forward-repeats-numbers.md)
- schema-9: [A failed `CREATE UNIQUE INDEX` stayed, half built](schema-9-a-failed-create-index-stays.md)
- schema-10: [An open transaction saw two definitions of a function](schema-10-a-block-sees-two-definitions-of-a-function.md)
- schema-10: [Old definitions met new rows](schema-10-old-definitions-meet-new-rows.md)
- schema-10: [Old definitions still met new rows, by uses that were not recorded](schema-10-uses-that-were-not-recorded.md)
- schema-11: [Changes of schema starved other transactions](schema-11-changes-of-schema-starve-other-transactions.md)
- schema-12: [A bulk write with any DDL in its transaction stopped all payments](schema-12-a-bulk-write-with-ddl-stops-all-payments.md)
- schema-13: [A `COMMIT` after a split locked a table behind one idle row](schema-13-a-commit-after-a-split-stops-the-table.md)
- schema-14: [Two kinds of update stopped a subscriber for good](schema-14-an-update-stops-the-subscriber.md)
- schema-15: [A range of a reference table locked all of it](schema-15-a-range-of-a-reference-table-locks-all-of-it.md)
- schema-17: [A death at a doubling stalled the splits and `cluster remove`](schema-17-a-death-at-a-doubling-stalls-the-splits.md)
- schema-18: [`ALTER SEQUENCE` mistook where a sequence was](schema-18-alter-sequence-mistakes-where-a-sequence-is.md)
- security-1: [The documented gate made itself a superuser](security-1-the-gate-becomes-a-superuser.md)
- security-2: [`ALTER GROUP … DROP USER` added the user](security-2-drop-user-adds-the-user.md)
- security-3: [One SELECT aborted a node](security-3-one-select-aborts-a-node.md)
- security-4: [A backup, a restore or a `REFRESH` ran a role's code as the superuser](security-4-tools-and-refresh-run-a-roles-code-as-superuser.md)
- security-5: [A revoke missed read-only transactions, logins under way and streams](security-5-a-revoke-misses-snapshots-logins-and-streams.md)
- security-7: [A cast or a plain UPDATE grew without bound](security-7-casts-and-writes-grow-without-bound.md)
- security-9: [Each search path took memory that was never given back](security-9-search-paths-fill-a-node.md)
- security-10: [Two short texts stalled a node](security-10-two-short-texts-stall-a-node.md)
- security-11: [Connections held memory that nothing counted](security-11-connections-hold-memory-that-nothing-counts.md)
- security-12: [A stranger made a healthy node fail its health checks](security-12-strangers-fail-the-health-checks.md)
- security-13: [The gate locked the superuser out](security-13-the-gate-takes-every-connection.md)
- security-14: [Idle snapshots stopped payments](security-14-idle-snapshots-stop-payments.md)
- security-15: [Four smaller holes](security-15-four-smaller-holes.md)
- sql-1: [Changing a key from `char(n)` to `bpchar` shifted every column](sql-1-a-change-of-type-shifts-every-column.md)
- sql-2: [A function that writes ran for rows that `WHERE` rules out](sql-2-a-function-writes-for-excluded-rows.md)
- sql-3: [A cursor ran writing functions for rows that were never fetched](sql-3-a-cursor-writes-for-unfetched-rows.md)
- sql-4: [A running function kept plans from a scope that had changed](sql-4-a-function-keeps-a-stale-scope.md)
- sql-5: [One session's serial numbers went backwards](sql-5-one-sessions-numbers-go-backwards.md)
- sql-6: [A volatile function that only reads was run before the statement's writes](sql-6-a-volatile-reader-runs-too-early.md)
- sql-7: [A multi-row write was done in phases, or reordered, where that could be seen](sql-7-a-write-is-reordered-where-it-shows.md)
- sql-9: [`WHEN OTHERS` swallowed Shardline's own gaps](sql-9-a-handler-swallows-our-gaps.md)
- sql-10: [Eight constraints were accepted and not enforced](sql-10-constraints-are-accepted-and-not-enforced.md)
- sql-11: [A NULL row became a row of NULLs, and the reverse](sql-11-a-null-row-becomes-a-row-of-nulls.md)
- sql-12: [A name, a parameter or a keyword silently meant something else](sql-12-a-name-means-something-else.md)
- sql-13: [A check was skipped, a call doubled, and counts were wrong](sql-13-evaluated-or-counted-wrongly.md)
- transactions-1: [One acknowledged `UPDATE` could put a partition out of service for good](transactions-1-additions-applied-in-one-record.md)
- transactions-2: [Adding to a hot row and reading it again aborted the node](transactions-2-adding-to-a-hot-row-aborts-the-node.md)
- transactions-3: [A statement that read many wide rows made healthy nodes fail over](transactions-3-big-replies-cause-failovers.md)
- [A big reply to its own node was copied in one turn](a-big-reply-to-its-own-node-takes-one-turn.md)
- transactions-3: [Three kinds of large transaction made healthy nodes fail over](transactions-3-large-transactions-cause-failovers.md)
- transactions-4: [Deadlocks through advisory locks lasted for ever, or were reported where there was none](transactions-4-deadlocks-through-advisory-locks.md)
- transactions-5: [A writer starved for as long as shared locks of over a second overlapped](transactions-5-a-writer-starves.md)
- transactions-6: [A deferred write read the clock late](transactions-6-a-deferred-write-reads-the-clock-late.md)
- transactions-7: [A terminated session lost the tag of a `COMMIT` that had succeeded](transactions-7-commit-tag-dropped-at-termination.md)
- transactions-8: [`lock_timeout` was ignored on a lent row](transactions-8-lock-timeout-ignored.md)
- transactions-9: [Transactions that all locked in key order got 40P01](transactions-9-ordered-locks-deadlock.md)
- [A late probe found a deadlock that never was](a-late-probe-finds-a-false-deadlock.md)
- [A deadlock with a statement that waited everywhere flooded the cluster](returned-probes-flood-the-cluster.md)

## Found on the way, and in the fixes

- [A crash split a cluster whose directories had all moved](a-crash-splits-a-cluster-that-has-moved.md)
- [A definer passed over a schema, and wrote another table](a-definer-skips-a-schema.md)
- [A role steered a definer by way of another, or by its database's path](a-definer-is-steered-by-way-of-another.md)
- [A `regtype` in a view or a default was kept by its name](a-regtype-constant-is-kept-by-name.md)
- [A `regclass` within a row came back as another object](a-rows-text-has-oids.md)
- [A definer wrote another tenant's table](a-definer-writes-another-tenants-table.md)
- [A node that had just filled refused a DELETE](a-full-node-refuses-a-delete.md)
- [A node that started with a slow clock wrote rows that would expire early](a-node-starts-with-a-slow-clock.md)
- [A quick load got 53200 on a node that was 60% full](a-quick-load-is-refused-on-a-half-empty-node.md)
- [A rehearsal with one empty disk kept the original's id](a-rehearsal-with-an-empty-disk-keeps-the-id.md)
- [A restore made a default call a later overload](a-restore-calls-a-later-overload.md)
- [A disk snapshot from a rehearsal overwrote the cluster in an outage](a-rehearsed-snapshot-overwrites-the-cluster-in-an-outage.md)
- [After an outage, recovery waited for a drained node](recovery-waits-for-a-drained-node.md)
- [Two directories that were put back served old rows](two-directories-that-are-put-back-serve-old-rows.md)
- [Catching up by the log blocked a slow link](catching-up-blocks-a-slow-link.md)
- [Two old copies at new paths passed for a move](two-old-copies-at-new-paths-pass-for-a-move.md)
- [Old files that were put into two existing logs were served](old-files-in-an-existing-log-are-served.md)
- [Two logs that were overwritten in place were served](logs-that-are-overwritten-in-place-are-served.md)
- [Two old logs that were copied into empty directories were served](a-log-that-is-copied-alone-passes-for-a-move.md)
- [Lost times of birth passed for lost disks](lost-births-pass-for-lost-disks.md)
- [A damaged seal hid a damaged tail](a-damaged-seal-hides-a-damaged-tail.md)
- [A wiped seal hid a wiped tail](a-wiped-seal-hides-a-wiped-tail.md)
- [A wiped slot of the seal hid a wiped tail](a-wiped-slot-hides-a-wiped-tail.md)
- [A deleted seal hid a wiped tail](a-deleted-seal-hides-a-wiped-tail.md)
- [A stamp stopped a node that started on a full disk](a-stamp-stops-a-node-on-a-full-disk.md)
- [New inode numbers passed for lost disks](new-inode-numbers-pass-for-lost-disks.md)
- [Old rows were served if all six onlookers had been away](old-rows-are-served-if-all-onlookers-were-away.md)
- [A partition that waited for a node was reported as lost](a-waiting-partition-is-reported-as-lost.md)
- [A disk from before a move of all directories did not rejoin](a-disk-from-before-a-move-does-not-rejoin.md)
- [A node waited for a removed member that `--join` named](a-node-waits-for-a-removed-seed.md)
- [A move aborted a block that had undone its writes](a-move-aborts-a-commit-without-writes.md)
- [A machine that was put back with its memory was not noticed](a-reverted-machine-keeps-its-incarnation.md)
- [A revoked function could be called through a definition](a-revoked-function-is-reached-through-a-definition.md)
- [A restore worked values out again, and got others or never ended](a-restore-works-values-out-again.md)
- [A backup exited with 0, though its rows could not be loaded](a-backup-did-not-prove-its-rows.md)
- [A table whose partition key called a function took no rows](a-partition-key-that-calls-a-function.md)
- [A revoke made a table's rows impossible to restore](a-revoke-makes-rows-unrestorable.md)
- [A slot that had missed rows of a dropped table was not shown as lost](a-slot-that-missed-a-dropped-table-is-not-lost.md)
- [A temporary table took no trigger](a-temporary-table-takes-no-trigger.md)
- [A view could keep the ids of rows](a-view-could-keep-the-ids-of-rows.md)
- [An option that was given twice lost one of its values](an-option-given-twice-drops-one-value.md)
- [Any role could say that it was restoring](any-role-could-say-that-it-is-restoring.md)
- [Big commits stalled payments to published tables, and were refused with no slot](big-commits-stall-published-payments.md)
- [A repair of the catalog wrote all of it again](catalog-repair-is-one-huge-record.md)
- [The simulator called right runs wrong](checks-the-simulator-called-right-runs-wrong.md)
- [A statement's pieces all made a heavy call in one turn](heavy-pieces-begin-in-one-turn.md)
- [Under a limit on virtual memory, costly statements held their node](a-fiber-without-a-stack-holds-its-node.md)
- [A job that waited after a heavy call kept its node busy](a-waiting-job-spins-after-a-heavy-call.md)
- [A binary array that starts at 0 was shifted to start at 1](clients-binary-array-is-shifted.md)
- [`DISCARD ALL` ignored timeouts](clients-discard-all-ignores-timeouts.md)
- [A portal saw what was written after its Bind](clients-portal-reads-at-its-first-execute.md)
- [A portal over a SELECT with effects saw what was written after its Bind](clients-portal-with-effects-reads-late.md)
- [Statements behind a failed Execute committed, if a Query came between](clients-query-runs-behind-a-failed-execute.md)
- [Arrays from older JDBC drivers were refused](clients-old-jdbc-arrays-are-refused.md)
- [A cursor or a row limit over a function that writes was refused](clients-cursors-over-writers-are-refused.md)
- [A cursor repeated a subquery's payment at each fetch](clients-a-cursor-repeats-a-subquery.md)
- [Cursors and portals ran calls ahead unnoticed](clients-calls-run-ahead-unnoticed.md)
- [A commit's error followed its message's last tag](clients-a-tag-comes-before-a-failed-commit.md)
- [Three things that PostgreSQL does got errors that blamed the client](clients-errors-that-blame-the-client.md)
- [Four rare queries called a function that writes more or less often than PostgreSQL](clients-calls-made-more-or-less-often.md)
- [A portal from before a savepoint was closed by `ROLLBACK TO`](clients-portal-ends-with-a-later-savepoint.md)
- [The commands of replication ignored cancels and timeouts](clients-replication-commands-ignore-cancels.md)
- [A commit that notified many channels waited for an idle transaction](clients-many-channels-lock-the-slots.md)
- [A command of replication got 40001, and its slot was made or dropped](clients-a-refused-slot-command-takes-effect.md)
- [`RESET ROLE` in a function forgot the role of the login](clients-reset-role-in-a-function.md)
- [A lone node took a damaged tail for the end of its log](lone-node-takes-a-damaged-tail-for-its-end.md)
- [A long key was copied for every partition](long-keys-are-copied-for-every-partition.md)
- [Many connections filled a node, each within its own limits](many-connections-fill-a-node.md)
- [Connections' own mebibytes took a full node past its limit](mebibytes-add-up-past-the-limit.md)
- [Memory that had been freed was taken for a greedy statement's](memory-freed-memory-is-taken-for-a-greedy-statement.md)
- [One connection's cursors had everyone's prepared statements refused](one-connection-takes-the-others-mebibyte.md)
- [An open transaction could fill a node with small statements](open-transactions-fill-a-node.md)
- [A partition's copies drifted from their parent](partitions-copies-drift-from-their-parent.md)
- [Replicas moved to a node that was at its memory limit](replicas-move-to-a-full-node.md)
- [An open transaction read two tables under one name](schema-a-block-misses-a-hiding-name.md)
- [An open transaction forgot some of what it had read of the schema](schema-a-block-forgets-what-it-has-read.md)
- [A block that had missed a setting failed for any change of schema](schema-a-missing-setting-fails-a-block.md)
- [A block failed for any change of schema after a function's own error](schema-a-functions-own-error-fails-a-block.md)
- [A block forgot a missing table once a table of its own had gone](schema-a-blocks-own-table-hides-a-failed-plan.md)
- [A value that a table had refused was no read of that table](schema-a-refused-value-is-no-read.md)
- [Nor was one refused to `COPY`, `EXECUTE` or a change of schema](schema-a-value-refused-to-copy-is-no-read.md)
- [A `COPY` refused a value by columns that had changed, and its block went on](schema-a-copy-refuses-by-old-columns.md)
- [A migration that caught a refusal failed for any change of schema](schema-a-caught-refusal-fails-a-migration.md)
- [A block missed a table, and read a row that was written with it](schema-a-step-outlasts-its-blocks-catalog-read.md)
- [A block's step showed an old definition with a row that came after the new one](schema-a-step-ends-beside-a-redefinition-in-doubt.md)
- [A block's statement failed as it began to hold off changes of schema](schema-a-step-fails-as-it-holds-off-changes.md)
- [An idle block held off every change of schema, and the payments behind it](schema-an-idle-block-holds-off-every-change.md)
- [A step that held off changes was in a deadlock with one that waited for its block](schema-a-step-deadlocks-with-a-waiting-change.md)
- [Blocks that shared no row got `40P01` beside a change of their table](schema-deadlocks-beside-a-change.md)
- [Blocks that locked in order got `40P01` behind a new index](schema-blocks-deadlock-behind-a-new-index.md)
- [A lock that was only waited for closed a cycle](a-lock-that-is-only-waited-for-closes-a-cycle.md)
- [`LOCK TABLE` and `ORDER BY … FOR UPDATE` made deadlocks (partly open)](lock-table-and-ordered-lists-deadlock.md)
- [A scan of an index that waited for an idle row held up its other rows](schema-an-index-scan-holds-up-other-rows.md)
- [A bulk write held the tables that it had altered while it committed](schema-a-bulk-write-holds-an-altered-table.md)
- [A failed index build left entries behind](schema-a-failed-index-leaks-entries.md)
- [Frequent changes of other objects held up payments on a busy machine](schema-a-change-in-doubt-holds-up-everyone.md)
- [What was done to a partitioned table alone reached its partitions, or counted for them](schema-only-reaches-partitions.md)
- [Within a deferred trigger, deferred constraints were checked at once](sql-a-deferred-trigger-loses-its-deferrals.md)
- [`MERGE` skipped a trigger with `UPDATE OF`](sql-merge-skips-a-column-trigger.md)
- [A cascade fired statement triggers with `UPDATE OF` that PostgreSQL skips](sql-a-cascade-fires-more-column-triggers.md)
- [`RETURN QUERY` rounded numbers to the function's types](sql-return-query-rounds.md)
- [The fields of a returned row were rounded](sql-a-returned-row-is-rounded.md)
- [A check follows its column's change of type](sql-a-check-follows-a-change-of-type.md)
- [An index that 0.2 built on `GREATEST` admitted a duplicate](sql-an-old-index-keeps-greatests-ties.md)
- [A restore changed the order in which foreign keys act](a-restore-reorders-foreign-keys.md)
- [Foreign keys acted in the order of their tables](sql-foreign-keys-act-in-their-tables-order.md)
- [`GREATEST` took the last of equal values](sql-greatest-takes-the-last-of-equals.md)
- [`ON CONFLICT` missed an index whose predicate was spelled otherwise](sql-an-upsert-misses-a-boolean-predicate.md)
- [A percentile's parameter was taken for an array](sql-a-percentiles-parameter-is-an-array.md)
- [Some rare writes got needless errors from keys](sql-needless-errors-of-keys.md)
- [An upsert was refused for indexes that it only implies](sql-an-upsert-is-refused-for-what-it-implies.md)
- [An upsert that clashed with two rows updated the wrong one](sql-an-upsert-updates-the-wrong-row.md)
- [An array of a domain let a recursive query round another array](sql-a-domains-array-lets-another-be-rounded.md)
- [Foreign keys acted before every AFTER trigger](sql-foreign-keys-act-before-every-trigger.md)
- [Two readers of one WITH query saw different rows](sql-two-readers-of-a-with-query-disagree.md)
- [A cursor's volatile function missed a write between two fetches](sql-a-cursor-reads-ahead-of-a-write.md)
- [Regular expressions matched as in Perl](sql-regular-expressions-match-as-in-perl.md)
- [A stable AFTER trigger saw its statement's rows](sql-a-stable-after-trigger-sees-its-rows.md)
- [Some calls ran more often, or in another order, than in PostgreSQL](sql-calls-in-another-order.md)
- [Some values were shown or rounded otherwise than in PostgreSQL](sql-values-shown-otherwise.md)
- [TG_ARGV was off by one in some subscripts](sql-trigger-arguments-off-by-one.md)
- [A view of release 0.2 kept a wrongly resolved name](sql-an-old-view-keeps-a-wrong-name.md)
- [A handler caught the cast of a function's result, and `RAISE` read too early](sql-a-handler-catches-a-failed-return.md)
- [`SET CONSTRAINTS` in a trigger put off checks that were due](sql-set-constraints-in-a-trigger.md)
- [Calls in `VALUES` ran in another order, and unused arguments ran at all](sql-values-and-unused-arguments.md)
- [A polymorphic function lost its domain, and two right recursive queries were refused](sql-types-that-were-not-kept.md)
- [Irregular templates gave other numbers than in PostgreSQL](sql-irregular-number-templates.md)
- [An index that 0.2 built on a regular expression missed rows](sql-an-old-index-misses-rows.md)
- [A write by way of the parent left stale index entries behind](sql-a-partition-keeps-stale-index-entries.md)
- [A misplaced row was taken for an equal one in another partition](sql-a-misplaced-row-is-taken-for-its-twin.md)
- [A rewrite changed stale values without checking their constraints](sql-a-rewrite-breaks-keys-on-stale-values.md)
- [A prepared statement's literal followed a change of time zone](sql-a-prepared-literal-follows-the-zone.md)
- [`to_number` misread text that did not fit its template](sql-to-number-misreads-text.md)
- [An unused argument raised its error](sql-an-unused-argument-raises-its-error.md)
- [A locking cursor returned rows that its transaction had changed](sql-a-locking-cursor-returns-changed-rows.md)
- [A locking loop left out rows that PostgreSQL gives](sql-a-locking-loop-skips-too-many-rows.md)
- [A pipeline was refused after it had committed](clients-a-pipeline-is-refused-after-its-commit.md)
- [A held cursor in a pipeline ran too early](clients-a-held-cursor-in-a-pipeline-runs-early.md)
- [Small differences in portals, cursors and `LOCK`](clients-small-differences-in-sessions.md)
- [A portal that was never executed raised its error](clients-an-unread-portal-raises-its-error.md)
- [A table with deferred events could not be renamed](clients-a-rename-is-refused-for-deferred-events.md)
- [A string in `ROW(...)` was read anew at each use](sql-a-string-in-a-row-is-not-settled.md)
- [A timeout from `set_config` missed the statements that came with it](clients-a-timeout-from-set-config-comes-late.md)
- [A timeout that a function set missed the statements that came with its call](clients-a-functions-timeout-misses-its-batch.md)
- [A function that set its timeout skipped numbers](clients-a-function-that-sets-its-timeout-skips-numbers.md)
- [A call that timed out kept its advisory lock](clients-a-call-that-times-out-keeps-its-lock.md)
- [A call that had committed lost its advisory lock](clients-a-call-that-committed-loses-its-lock.md)
- [`set_config` without a name gave NULL](clients-set-config-without-a-name.md)
- [What a savepoint cannot undo](clients-what-a-savepoint-cannot-undo.md) (open)
- [An argument of `EXECUTE` ignored the timeout](an-argument-of-execute-ignores-the-timeout.md)
- [Long lists in a change of schema held a node](long-lists-in-a-change-of-schema-hold-a-node.md)
- [A change to a table of many partitions failed the nodes over](a-change-of-many-partitions-failed-nodes-over.md)
- [`DISCARD TEMP` failed in a read-only session](clients-discard-temp-fails-when-read-only.md)
- [`DISCARD ALL` undefined an application's own parameters](clients-discard-all-undefines-parameters.md)
- [`ON COMMIT DELETE ROWS` left orphans](clients-on-commit-leaves-orphans.md)
- [A deposed coordinator aborted part of a payment that had committed](a-deposed-coordinator-aborts-a-committed-payment.md)
- [A last agent looped on a row that it had forgotten](a-last-agent-loops-on-a-forgotten-row.md)
- [A function that had been replaced looped on newer rows](an-old-function-loops-on-new-rows.md)
- [A block failed if it called many functions that were being replaced](schema-many-replaced-functions-fail-a-block.md)
- [A deferred trigger was given part of a row](sql-a-deferred-trigger-gets-part-of-a-row.md), and its first fix made additions queue
- [A procedure that had committed was said to have written nothing](clients-a-procedure-is-said-to-have-written-nothing.md)
- [A locking cursor was refused after it updated its own row](sql-a-locking-cursor-is-refused-after-a-write.md)
- [A cursor's stable function saw later writes to a reference table](sql-a-cursor-sees-later-reference-rows.md)
- [A block with a locking loop ran three times](sql-a-locking-loop-runs-three-times.md)
- [More locking cursors returned changed rows](sql-more-locking-cursors-return-changed-rows.md)
- [A locking loop skipped rows under an inner sort](sql-a-locking-loop-skips-rows-under-an-inner-sort.md)
- [Locking cursors returned changed rows under `UNION ALL` or a window](sql-locking-cursors-under-unions-and-windows.md)
- [Partly open: a cursor does not follow `SET ROLE`](sql-a-cursor-does-not-follow-set-role.md)
- [Ordinary cursors that functions return were refused](sql-a-functions-cursor-is-needlessly-refused.md)
- [A function's cursor kept its owner's rights in dynamic SQL, and cursors an old time zone](sql-a-functions-cursor-keeps-its-owners-view.md)
- [What was done for a function's cursor failed statements that had worked](sql-work-for-cursors-fails-other-statements.md)
- [A cursor missed changes to its tables](sql-a-cursor-misses-changes-to-its-tables.md)
- [A cursor over a batch that `WITH` locks returned changed rows](sql-a-batch-locked-in-with-is-not-rechecked.md)
- [Open: a `setval` that is rolled back, and some locking cursors](sql-two-differences-left.md)
- [A record's field had no domain](sql-a-records-field-has-no-domain.md)
- [An outer condition spared calls that PostgreSQL makes](sql-an-outer-condition-spares-calls.md)
- [A subquery ran for each row of a set, and numbers were drawn early or not skipped](sql-numbers-drawn-early-or-not-skipped.md)
- [A view raised an unused argument's error, and skipped the right to an inlined function](sql-a-view-skips-the-right-to-an-inlined-function.md)
- [A long series beside a draw ran out of memory](sql-a-long-series-beside-a-draw-runs-out-of-memory.md)
- [A row's NULL was checked against its domain again](sql-a-rows-null-fails-its-domain-again.md)
- [A query with no row put NULL into a variable whose domain forbids it](sql-no-row-passes-a-domain.md)
- [A lateral query repeated the volatile parts that take nothing from its rows](sql-a-lateral-query-repeats-its-volatile-parts.md)
- [A subquery that was written again was not its own key](sql-a-subquery-is-not-its-own-key.md)
- [Two equal sets in a select list were one call, and a volatile key was two](sql-two-equal-sets-are-one-call.md)
- [Equal arms of an `OR` were both called, and calls came in another order](sql-equal-terms-and-the-order-of-calls.md)
- [`HAVING` no longer found a key that is a condition](sql-having-lost-a-key-that-is-a-condition.md)
- [An interval kept a fraction that PostgreSQL drops](sql-an-interval-keeps-a-fraction.md)
- [Differences in which PostgreSQL has no one answer, or a wrong one](sql-where-postgresql-varies.md)
- [A function wrote for a join that could have no rows](sql-a-writer-joined-with-nothing.md)
- [currval gave the number of a row that had not been fetched](sql-currval-counts-unfetched-rows.md)
- [FOREACH made a NULL element a row of NULLs](sql-foreach-makes-a-row-of-nulls.md)
- [A handler caught the error for a hexadecimal float](sql-hexadecimal-float-is-caught.md)
- [TG_ARGV was equal to an array that starts at 1](sql-trigger-arguments-compared-whole.md)
- [Strangers filled a node with unfinished requests](strangers-fill-a-node.md)
- [Silent callers from one address held up all logins](silent-callers-queue-ahead-of-all-logins.md)
- [An idle node never gave back its free memory](an-idle-node-keeps-its-free-memory.md)
- [A long template held a worker thread, past its timeout](templates-hold-a-worker.md)
- [The witness lags by seconds on a slow disk](the-witness-lags-on-a-slow-disk.md)
- [Statements that wait could fill a node, one at a time](waiting-statements-fill-a-node.md)
- [A slow backfill passed for a deadlock](a-slow-backfill-passed-for-a-deadlock.md)
- [Two stalls passed for lock queues](two-stalls-passed-for-lock-queues.md)
- [A lossy backup that had taken over kept its partition, and a distant backup filled very slowly](a-lossy-backup-that-takes-over-keeps-its-partition.md)
- [A cluster that was short of CPU kept a slow machine](promises-39-a-starved-cluster-keeps-a-slow-machine.md)
- [A cluster that was very short of CPU kept a lossy machine](promises-39-a-very-starved-cluster-keeps-a-lossy-machine.md)
- [Retransmissions deposed healthy nodes](retransmissions-depose-healthy-nodes.md)
- [Light loss everywhere kept a slow disk](light-loss-everywhere-keeps-a-slow-disk.md)
- [A machine that lost only what it received was kept](a-machine-that-loses-what-it-receives-is-kept.md)
- [A rebuild that fills the network deposes healthy nodes](a-rebuild-that-fills-the-network-deposes-nodes.md) (open)
- [A scenario cut the power before an outcome was durable](a-scenario-cuts-the-power-before-an-outcome-is-durable.md)
- [A slow node's `NOTIFY` is aborted with no failover](a-slow-nodes-notify-is-aborted.md)
- [Listeners on different nodes heard notifications in different orders](listeners-hear-different-orders.md)
- [A move waits for a change of schema that waits for an idle block](a-move-waits-for-an-idle-blocks-waiter.md)
- [A move ends a block whose client is fetching from a cursor](a-move-ends-a-block-that-is-not-idle.md)
- [A move keeps a node in one turn for ever](a-move-keeps-a-node-in-one-turn.md)
- [A role without rights holds up a drain](a-role-without-rights-holds-up-a-drain.md)
- [A drained node's last commit fails a report](a-drained-nodes-last-commit-fails-a-report.md)
- [A report at a deposed primary missed half of a payment](a-report-at-a-deposed-primary-misses-a-commit.md)
- [The feed's order disagreed with a definition that a transaction used](the-feed-disagrees-about-a-definition.md)
- [A report waits twice for one failure](a-report-waits-twice-for-one-failure.md)
- [Every session loads a changed schema](every-session-loads-a-changed-schema.md)
- [Jobs waited for each other's functions](jobs-waited-for-each-others-functions.md)
- [A sort locked rows before it waited for a block](a-sort-locked-rows-before-it-waited.md)
- [The workers of a queue deadlocked with each other](workers-of-a-queue-deadlock.md)
- [A speculation that had already waited long kept losing deadlocks](an-overdue-speculation-keeps-losing-deadlocks.md)
- [An index on a value from a hot row made payments queue](promises-54-an-index-on-a-hot-value-makes-a-queue.md)
- [Packet loss everywhere nearly stopped the cluster (partly open)](promises-39-loss-everywhere-stops-the-cluster.md)
- [The feed's order contradicted a reader](the-feed-contradicts-a-reader.md)
- [A slot was lost through no fault of its own](a-slot-is-lost-to-other-writers.md)
- [A big transaction was refused for the sake of slots that do not read its tables](a-big-transaction-that-no-slot-reads-is-refused.md)
- [A waiter for a lock passed for a delay of the feed](a-waiter-passes-for-a-delay-of-the-feed.md)
- [A slow speculation kept losing deadlocks to younger transactions](a-slow-speculation-keeps-losing-deadlocks.md)
- [Expiry's triggers and cascades deleted rows that no slot had been sent](expiry-deletes-undelivered-rows-indirectly.md)
- [Expiry deleted rows whose changes from before a rewrite had not been delivered](expiry-misses-a-change-from-before-a-rewrite.md)
- [A bulk write that had committed still held its rows against `NOWAIT` and `SKIP LOCKED`](nowait-fails-after-a-bulk-commit.md)
- [A commit whose outcome a failover delayed still held its rows against `NOWAIT` and `SKIP LOCKED`](nowait-fails-while-a-failover-delays-an-outcome.md)
- [Expiry trusted a trigger whose maker had lost the right to make it](expiry-trusts-a-former-trigger-maker.md)
- [Expiry took an undelivered row for one that it had found before a rewrite](expiry-takes-a-rewritten-row-for-another.md)
- [Expiry deleted a row that had been changed back, before its slot had that](expiry-deletes-a-row-that-was-changed-back.md)
- [Expiry's search of an outbox could skip changes after a failover](expiry-skips-changes-after-a-failover.md)
- [A detached table's partitions kept its former parent's triggers](a-detached-tables-partitions-keep-triggers.md)
- [`CREATE OR REPLACE TRIGGER` did not replace a partition's own trigger](a-parents-trigger-does-not-replace-a-partitions.md)
- [Valid assignments of rows raised errors that a handler caught](sql-rows-that-were-not-assigned.md)
- [A partition's row was not taken for its parent's](sql-a-partitions-row-is-not-its-parents.md)
- [Dropping one of two equal foreign keys ended both in the partitions](equal-foreign-keys-share-a-copy.md)
- [A row that expiry moved to another partition was twice in the archive](expiry-leaves-a-moved-row-twice.md)
- [A role or a database that came or went during a backup spoilt all of it](a-new-role-spoils-a-backup.md)
- [A superuser could not restore a backup that had its own role](a-restore-clashes-with-its-own-role.md)
- [A restore forgot who had made a trigger](a-restore-forgets-a-triggers-author.md)
- [The rows of a table that is partitioned by OIDs could not be restored](a-range-of-oids-is-not-restored.md)
- [A reference table lost the rows of a write that reclaimed a unique key](a-reclaimed-key-loses-a-reference-tables-rows.md)
- [A referenced table's disabled triggers kept partitions from getting a foreign key](disabled-triggers-refuse-a-keys-copy.md)
- [A stored search path led expiry to a lesser role's table](a-sweeps-path-leads-to-a-lesser-roles-table.md)
- [A restore made a partition's own index part of its parent's](a-restore-attaches-a-partitions-own-index.md)
- [A parent's constraint was valid, but not true of its partitions' partitions](an-adopted-constraint-stops-one-level-down.md)
- [A partition's index could lose its place under its parent's, in a restore too](a-partitions-index-loses-its-parent.md)
- [`ONLY` dropped a check from the partitions too](only-drops-a-check-from-partitions.md)
- [`setval` forward repeated the numbers of a sequence with `CACHE`](setval-goes-back-into-a-cached-block.md)
- [`setval` skipped the unused rest of a cached block](setval-skips-an-unused-cached-block.md)
- [A detached partition stayed unchecked by a table whose triggers are disabled](a-detached-partition-stays-unchecked.md)
- [A parent's unique index was built again beside a partition's equal key](a-parents-index-is-built-beside-a-key.md)
- [A renamed publication's changes were skipped, and then expired](a-renamed-publication-is-skipped.md)
- [Expiry stopped waiting for a table that had left its publication](expiry-forgets-a-table-that-left-its-publication.md)
- [A table that was made beside its publication's drop expired undelivered](a-table-joins-a-publication-that-is-dropped.md)
- [A publication's drop held up transactions with temporary tables](a-publications-drop-holds-up-temporary-tables.md)
- [Open: a slot whose publication was renamed and then dropped holds up other tables](a-renamed-and-dropped-publication-holds-up-expiry.md)
- [A backup lost a database that was swapped for another](a-backup-mistakes-a-swapped-database.md)
- [A database was restored with the owner of the one that it had replaced](a-database-inherits-a-dropped-ones-owner.md)
- [The feed did not say that a `TRUNCATE` had `CASCADE`](the-feed-omits-truncates-cascade.md)
- [`REINDEX` and `CLUSTER` were accepted from any role](anyone-may-reindex.md)
- [Databases that came and went all the time stopped every backup](passing-databases-stop-every-backup.md)
- [The feed left out an old key that was equal to the new one](the-feed-omits-an-equal-old-key.md)
- [A dump made a domain's unchecked constraint valid, and could not be restored](a-dump-validates-a-domains-check.md)
- [Expiry's triggers ignored the stored time zone and search path](expiry-ignores-stored-settings.md)
- [A replica identity's column could lose `NOT NULL`, and then no backup succeeded](a-replica-identity-loses-not-null.md)
- [A partitioned table's owner could set the defaults of another's partition](a-parents-owner-changes-anothers-partition.md)
- [`DISABLE TRIGGER ALL` on a parent switched off its partitions' own triggers](a-parent-switches-its-partitions-own-triggers.md)
- [A parent's `DISABLE TRIGGER ALL` turned off its partitions' own foreign keys](a-parent-disables-its-partitions-own-keys.md)
- [A partition's trigger could differ from its parent's, and a restore undid that](a-partitions-trigger-differs-from-its-parents.md)
- [A role put a trigger on a partition on which it had no right](a-trigger-reaches-a-partition-without-the-right.md)
- [A leader of cuts that had been paused rested for as long again](a-paused-leader-of-cuts-rests-as-long-again.md)
- [A move cost a block its locks, if an aggregator delayed its returned work](an-aggregator-delays-a-bounce.md)
- [A move among long blocks took many times as long as they did](a-move-among-long-blocks-takes-minutes.md)
- [The stall of seed 922 is not explained](crashes-the-stall-of-seed-922.md)
- [A report failed if its cut named a node that had only just joined](a-report-reads-at-a-node-that-has-just-joined.md)
- [A read without row locks missed a bulk write that had committed](a-read-without-locks-misses-a-bulk-commit.md)
- [A cluster was called whole while a node's copied files still counted as a lost disk](a-cluster-is-whole-while-a-copy-still-counts-as-lost.md)
- [An old transaction waited behind chains of younger ones](an-old-transaction-waits-behind-chains-of-younger-ones.md)
- [A stuck waiter had a statement run again for as long as it was stuck](a-stuck-waiter-restarts-a-statement-for-ever.md)
- [An update of a whole table waited long among blocks that overlap](a-whole-table-update-waits-among-blocks.md)
- [Seeds and mutants after the fixes](seeds-and-mutants-after-the-fixes.md)

## Found in release 0.3, and in its fixes

- [A full node refused what would have freed it](a-full-node-cannot-drop-a-slot.md)
- [A row's later change had a lower LSN](a-later-change-has-a-lower-lsn.md)
- [A new placement driver gave a replica to a node that was still slow](a-new-placement-driver-forgets-a-hold-down.md)
- [A refused `cluster start` rewrote `cluster.json`](a-refused-start-rewrites-the-layout.md)
- [One disk from a rehearsal of `forget --accept-data-loss` emptied the cluster](a-rehearsed-loss-empties-the-cluster.md)
- [An addition did not keep others out of a ledger](an-addition-lets-a-ledger-interleave.md)
- [A backup by the first release restored no rows](an-early-backup-restores-no-rows.md)
- [An exclusion constraint from 0.2 blocked every change of schema](an-old-exclusion-constraint-blocks-other-changes.md)
- [A cluster from two versions back is refused](an-older-cluster-is-refused.md)
- [Drivers never recovered from a new column](clients-drivers-never-recover-from-a-new-column.md)
- [Expiry forgot what was published during a long block](expiry-forgets-what-a-long-block-unpublished.md)
- [Expiry trusted a trigger whose author is not known](expiry-trusts-an-old-trigger.md)
- [Nobody witnessed a partition whose arbiter failed while its backup was being copied](no-witness-while-a-backup-is-copied.md)
- [The documented repair of a lost slot lost rows](repairing-an-archive-loses-rows.md)
- [The latest entry did not have the highest id](serial-ids-go-backwards.md)
- [An array of a domain's values escaped the domain](sql-a-domains-array-escapes-its-domain.md)
- [A missing JSON path variable was taken for null](sql-a-json-path-variable-was-null.md)
- [A reader hid every job from `SKIP LOCKED`](sql-a-reader-hides-every-job.md)
- [PL/pgSQL lost part of a value where PostgreSQL gives an error](sql-lossy-casts.md)
- [Two cursors gave other rows than PostgreSQL's](sql-two-cursors-that-are-refused.md)
- [Every node dialled every other as it started](every-node-dials-every-other.md)
- [A block in one partition committed with the ticket of its first statement](a-block-commits-with-an-old-ticket.md)
- [A clock that is years ahead keeps a node out of its cluster](a-clock-years-ahead-keeps-a-node-out.md)
- [A deadlock trace circles for ever before cluster version 4](a-deadlock-trace-circles-before-version-4.md)
- [A founder's zone passed for another machine](a-founders-zone-passed-for-another-machine.md)
- [A block showed a new reference row beside an old row](a-new-reference-row-beside-an-old-row.md)
- [A page of a table read the whole of a partial or local index](a-page-reads-a-whole-index.md)
- [A row that a filter had rejected was returned, with another statement's value](a-rejected-row-shows-stale-registers.md)
- [A vote forgot which definitions its branch had used](a-second-vote-forgets-its-definitions.md)
- [A block's read missed a payment that had been acknowledged](an-attested-read-misses-a-forgotten-commit.md)
- [A block's read of a row that had just been paid waited for a timer](an-attested-read-waits-for-a-timer.md)
- [LSNs that were counted depended on the reader](counted-lsns-depend-on-the-reader.md)
- [Starved nodes failed each other over in a ring](starved-nodes-fail-each-other-over-in-a-ring.md)
- [Stray echoes filled a node's memory](stray-echoes-fill-a-nodes-memory.md)
- [The grace after a failover kept too much log](the-grace-keeps-too-much-log.md)
- [Two additions together overflowed the sum in a check](two-additions-overflow-a-check.md)
- [Two partial indexes made a query return a row that failed its conditions](two-partial-indexes-vouch-for-each-other.md)
- [A backlog sent a household back to locks](a-backlog-sends-a-household-back-to-locks.md)
- [A backfill did not widen with the cluster](a-backfill-did-not-widen-with-the-cluster.md)
- [A backup that had just changed cores kept transactions waiting after a kill](a-backup-that-changed-cores-is-slow-to-take-over.md)
- [A big transaction is refused on a roomy disk](a-big-transaction-is-refused-on-a-roomy-disk.md)
- [A child took rows from an aborted split](a-child-took-rows-from-an-aborted-split.md)
- [A clone mixes two histories in one archive](a-clone-mixes-two-histories-in-one-archive.md)
- [A commit looked for its lease in a snapshot](a-commit-looked-for-its-lease-in-a-snapshot.md)
- [A damaged partition number exhausted a node's memory](a-damaged-partition-number-exhausts-memory.md)
- [A deadlock's error left out the victim's own row](a-deadlocks-error-omits-the-victims-row.md)
- [A detached node aborts in a process namespace](a-detached-node-aborts-in-a-process-namespace.md)
- [A drain, a restart or a split leaves a gap in the archive](a-drain-a-restart-or-a-split-leaves-a-gap-in-the-archive.md)
- [A failover had no witness during its grace, though a member was alive](a-failover-in-its-grace-has-no-witness.md)
- [A later grant opened an earlier snapshot](a-later-grant-opens-an-earlier-snapshot.md)
- [A lossy machine held others up in two more ways](a-lossy-machine-holds-others-up-twice-more.md)
- [A lossy node stays a relay for tickets](a-lossy-node-stays-a-relay-for-tickets.md)
- [A lost zone's new primaries were found one by one](a-lost-zones-primaries-were-found-one-by-one.md)
- [A monitor reads a password](a-monitor-reads-a-password.md)
- [A move restarted a transaction's retries](a-move-restarts-a-transactions-retries.md)
- [The promotion of a moved standby never ends](a-moved-standby-is-promoted-for-ever.md)
- [A new foreign key called every partition for each share](a-new-foreign-key-called-every-partition-for-each-share.md)
- [A node that had just started refused big statements](a-new-node-refuses-big-statements.md)
- [A new partition that moves and then fails over leaves a gap in the archive](a-new-partition-that-moves-leaves-a-gap.md)
- [A prepared statement's date followed a later `DateStyle`](a-prepared-date-follows-a-later-datestyle.md)
- [A planned move cost a block 40001](a-question-overtakes-a-blocks-work.md)
- [A rebuild flooded a narrow network](a-rebuild-floods-a-narrow-network.md)
- [A refused restore lists a span with its own time](a-refused-restore-lists-its-own-time.md)
- [A restore into an outage of the archive is early or late](a-restore-into-an-outage-is-early-or-late.md)
- [A restore names a later time than it has](a-restore-names-a-later-time-than-it-has.md)
- [A storm of logins stalled payments](a-storm-of-logins-stalled-payments.md)
- [Inserting an entry and then updating its wallet deadlocked](an-entry-and-then-its-balance-deadlocks.md)
- [An idle reader stopped payments](an-idle-reader-stops-payments.md)
- [`cluster wait` missed a commit that was answered directly](cluster-wait-misses-a-direct-answer.md)
- [Only one limit of control groups was read](control-groups-were-half-read.md)
- [`COPY TO` is checked in the wrong encoding](copy-to-is-checked-in-the-wrong-encoding.md)
- [Deadlock victims formed a convoy at hot rows](deadlock-victims-form-a-convoy.md)
- [Each change of schema went over every table](each-change-of-schema-goes-over-every-table.md)
- [A commit that spanned `cluster finalize` had more events than numbers](finalizing-leaves-events-without-numbers.md)
- [Disks that filled stopped every node, for good](full-disks-stop-every-node.md)
- [Moves crawled beside blocks that use every partition](moves-crawl-beside-wide-blocks.md)
- [Moves starved among transactions that queue](moves-starve-among-queued-transactions.md)
- [Shards reordered a link's packets](shards-reordered-a-links-packets.md)
- [Unique jobs deadlocked on an unused index](unique-jobs-deadlock-on-an-unused-index.md)
- [Uses that the audit log missed](uses-that-the-audit-log-missed.md)
- [A block took a round trip for each listed row of a reference table](a-block-locks-reference-rows-one-by-one.md)
- [After a fast clock, a time at which one node ran alone is refused](a-lone-node-keeps-no-time-for-the-archive.md)
- [A power cut makes a fast clock repeat its readings](a-power-cut-repeats-the-clocks-readings.md)
- [An addition in escrow took a row variable's field for NULL](an-addition-in-escrow-lost-a-rows-field.md)
- [An overloaded cluster collapsed](an-overloaded-cluster-collapsed.md)
- [Expiry fell behind its writers](expiry-fell-behind-its-writers.md)
- [More cores swamped the hot row](more-cores-swamped-the-hot-row.md)
- [Noise in the load keeps the balancer swapping primaries](noise-keeps-the-balancer-swapping.md)
- [Starved nodes were held down in turn](starved-nodes-are-held-down-in-turn.md)
- [A bulky branch was committed without its vote, and its writes were lost](a-bulky-branch-was-committed-without-its-vote.md)

## Found in release 0.4

[Their fixes](../what-the-fixes-of-0.4-cost.md) cost no throughput, but much of the tail's latency.

- [A block in doubt loses its `SET` and `LISTEN`](a-block-in-doubt-loses-its-settings.md)
- [A function that is compiled again skips its rights](a-function-compiled-again-skips-its-rights.md)
- [A half-run procedure is called committed](a-half-run-procedure-is-called-committed.md)
- [A `LIKE` that waits for a lock kills nodes](a-like-that-waits-kills-nodes.md)
- [A monitor reads a password in a long statement](a-monitor-reads-a-password-in-a-long-statement.md)
- [A woken node goes by its old catalog](a-woken-node-goes-by-its-old-catalog.md)
- [An error shows a row by borrowed rights](an-error-shows-a-row-by-borrowed-rights.md)
- [An index that was never built is called committed](an-index-that-was-never-built-is-called-committed.md)
- [An old copy that started first stopped the whole cluster](an-old-copy-never-hears-of-the-members.md)
- [`LIKE 'x%' ORDER BY … FOR UPDATE` gets XX000](an-ordered-lock-by-a-like-fails.md)
- [After one burst, clients that resend get no more answers](clients-that-resend-stop-all-answers.md)
- [Commits that come together take every node past its memory limit](commits-together-pass-the-memory-limit.md)
- [Reports at once take every node past its memory limit](reports-at-once-pass-the-memory-limit.md)
- [A big join lost listed keys](sql-a-big-join-loses-listed-keys.md)
- [A big join in a function lost rows](sql-a-join-reads-a-stale-pass.md)
- [A nested field reached another partition as NULL](sql-a-nested-field-is-sent-as-null.md)
- [A repeated parameter got another type than in PostgreSQL](sql-a-repeated-parameter-gets-another-type.md)
- [An inlined trigger read other columns](sql-an-inlined-trigger-reads-another-column.md)
- [Setting only the style of dates swapped day and month](sql-datestyle-iso-swaps-day-and-month.md)
- [A big answer is lost in a failover](a-big-answer-is-lost-in-a-failover.md)
- [One dead name server kept a restarted cluster from forming](a-dead-name-server-keeps-nodes-apart.md)
- [A drill promotes the real standby](a-drill-promotes-the-real-standby.md)
- [`pg_dump` leaves out a revoke on an extension's functions](a-dump-gives-back-an-extensions-functions.md)
- [`pg_dump` spoiled a view with named columns](a-dump-spoils-a-view-with-named-columns.md)
- [A full disk ends a standby](a-full-disk-ends-a-standby.md)
- [A full store is never pruned](a-full-store-is-never-pruned.md)
- [A table that is partitioned by a hash of OIDs was restored without half of its rows](a-hash-of-oids-loses-rows.md)
- [A late PUT cuts the archive](a-late-put-cuts-the-archive.md)
- [A ledger with a loop or a deferred trigger numbered its entries out of order](a-ledger-in-a-loop-is-out-of-order.md)
- [A block gave way though it had used a locking clause](a-locking-clause-that-finds-nothing-gives-way.md)
- [A log that was set aside made the cluster refuse new rows](a-log-that-is-set-aside-stops-all-inserts.md)
- [A login's options and parameters were combined wrongly](a-logins-options-beat-its-parameters.md)
- [An uncorrelated subquery inside `EXISTS` ran for every row](a-nested-subquery-runs-for-every-row.md)
- [A new column fails statements that nobody has prepared](a-new-column-fails-unnamed-statements.md)
- [A new start forgets how long to keep](a-new-start-forgets-how-long-to-keep.md)
- [A promotion or a reload loses commits that the standby has](a-promotion-loses-what-most-nodes-have.md)
- [A promotion waits for an absent node](a-promotion-waits-for-an-absent-node.md)
- [A request of many transactions is not stopped](a-request-of-many-transactions-is-not-stopped.md)
- [A restore ends nodes whose binary was replaced, and a standby is silent about its certificate](a-restore-ends-nodes-whose-binary-was-replaced.md)
- [A restore misdates commits that no sample agrees with](a-restore-misdates-commits-without-samples.md)
- [A backup saved a row's field under its old name](a-restore-reads-another-field-after-a-rename.md)
- [A restored cluster inherits epochs and positions](a-restored-cluster-inherits-epochs-and-positions.md)
- [A restored table was granted to roles that could not read the original](a-restored-table-is-granted-to-others.md)
- [A restored table lost trailing spaces](a-restored-table-loses-trailing-spaces.md)
- [Numbers drawn under a rolled-back ALTER SEQUENCE were given again](a-rolled-back-alter-sequence-repeats-numbers.md)
- [A running statement is timed as an idle session](a-running-statement-is-timed-as-idle.md)
- [A short segment kills the standby](a-short-segment-kills-the-standby.md)
- [A silent store holds up payments, and a promotion](a-silent-store-holds-up-payments.md)
- [A slow or busy store is given up](a-slow-or-busy-store-is-given-up.md)
- [A snapshot keeps a right that is gone](a-snapshot-keeps-a-right-that-is-gone.md)
- [A standby stops at a gap](a-standby-stops-at-a-gap.md)
- [A standby that catches up passes its memory limit](a-standby-that-catches-up-passes-its-memory-limit.md)
- [`restore --table` failed once the table's type or schema had changed](a-table-whose-type-changed-is-not-restored.md)
- [A vanished client keeps its locks](a-vanished-client-keeps-its-locks.md)
- [A backup from before 0.1 was restored with no word of what it lacks](an-early-backup-is-silently-incomplete.md)
- [A node of 0.3 could not show lock waits beside a newer one](an-old-node-cannot-show-lock-waits.md)
- [An original's position skips a restored cluster's commits](an-originals-position-skips-a-restored-clusters-commits.md)
- [An upsert whose index has a month-first date stopped working](an-upsert-with-a-month-first-date-fails.md)
- [Any role sees the sizes of partitions](any-role-sees-the-sizes-of-partitions.md)
- [`cluster stop` succeeded with nodes still running](cluster-stop-succeeds-with-nodes-running.md)
- [`cluster wait` succeeded with both replicas on one machine](cluster-wait-passes-two-replicas-on-one-machine.md)
- [Expiry went on where nothing was known of a consumer](expiry-goes-on-where-nothing-is-known.md)
- [Expiry trusted a copy that was made under another name](expiry-trusts-the-copy-of-another-name.md)
- [FOR KEY SHARE on a reference table excluded nobody](for-key-share-does-not-keep-a-reference-row.md)
- [Local users can read the archive's key and rows](local-users-can-read-keys-and-rows.md)
- [LSNs go back in a big transaction from before finalizing](lsns-go-back-before-finalizing.md)
- [What 0.3 cannot use was stored before the upgrade was finalized](new-things-are-stored-before-finalizing.md)
- [One large update leaves a gap](one-large-update-leaves-a-gap.md)
- [Random ids made payments queue for a hot row](random-ids-make-a-hot-row-queue.md)
- [Release 0.3 can commit without a writer's vote](release-0.3-commits-without-a-vote.md)
- [Two notifications in turn failed a big insert](repeated-notifications-fail-a-transaction.md)
- [`restore --table` stopped a subscriber of all tables](restoring-a-table-stops-a-subscriber.md)
- [A big COPY acted as several statements](sql-a-big-copy-is-several-statements.md)
- [A check rounded differently after a float became another type](sql-a-check-rounds-otherwise-after-a-float.md)
- [An assignment to a record's field went by a shape that the record did not have](sql-a-field-is-assigned-by-another-shape.md)
- [PL/pgSQL still changed values in casts](sql-casts-to-text-and-json-change-values.md)
- [The audit log misses things in silence](the-audit-log-misses-things-in-silence.md)
- [The checker excuses any refused restore](the-checker-excuses-any-refused-restore.md)
- [The statistics count scripts, and not statements](the-statistics-count-scripts-and-not-statements.md)
- [Two snapshots from after a failover served old rows](two-snapshots-from-after-a-failover-serve-old-rows.md)
- [Updates got XX000 while an index on an expression was built](updates-fail-while-an-index-on-an-expression-is-built.md)
- [Updates outran checkpoints and rebuilds, and filled the disks](updates-outrun-checkpoints-and-rebuilds.md)
- [An old snapshot reads a replaced view through its owner's function](a-definer-lends-a-replaced-view.md)
- [An original's position skipped a restored cluster's deletes](an-originals-position-skips-a-delete.md)
- [The mark of a missing witness refused current disks](nodes-stopped-in-turn-wait-for-an-operator.md)
- [One bulk write had others' inserts of 9 kB refused](a-bulk-write-refuses-smaller-ones.md)
- [A copy ended a later pause, and a change of nothing began one](a-copy-ends-a-later-pause.md)
- [A checkpoint that was cut short left a gap in the archive](a-cut-checkpoint-leaves-a-gap.md)
- [A cycle through two lock queues was not found](a-cycle-through-two-queues-is-not-found.md)
- [A deferred write waited twice its `lock_timeout`](a-deferred-write-waits-twice.md)
- [A disk that missed the start of its rehearsal overwrote good rows](a-disk-that-missed-its-rehearsals-start-overwrites-rows.md)
- [A dropped table loses its last rights](a-dropped-table-loses-its-last-rights.md)
- [`pg_dump` loses the rows of a table whose columns are all generated](a-dump-loses-rows-that-are-all-generated.md)
- [A failed index on an expression fails unrelated changes](a-failed-index-fails-unrelated-changes.md)
- [A disk that was full to its last block stopped its node, which could not start again](a-full-disk-stops-its-node-for-good.md)
- [A full node has no room to delete](a-full-node-has-no-room-to-delete.md)
- [A new function's parameters count as its statement's](a-functions-parameters-count-as-its-statements.md)
- [A feed that an unavailable partition held up filled a disk](a-held-up-feed-fills-the-disk.md)
- [A hot row's time went back](a-hot-rows-time-goes-back.md)
- [A late segment outlived its volume](a-late-segment-outlives-its-volume.md)
- [A disk that lists no peers serves old rows if it starts without `--join`](a-lone-disk-without-join-serves-old-rows.md)
- [A misspelt start hid a switch, and a column list paused nothing](a-misspelt-start-hides-a-switch.md)
- [`ADD FOREIGN KEY` held up the table's writers](a-new-foreign-key-holds-up-writers.md)
- [A newer foreign key acts first](a-newer-foreign-key-acts-first.md)
- [A promotion gave up on a crossing too soon, or never](a-promotion-misjudges-a-crossing.md)
- [A reload took a stranger's archive, and one that was cut short failed a promotion](a-reload-takes-a-strangers-archive.md)
- [A restart while an old cluster was being opened had a partition refused](a-restart-in-a-raise-has-a-partition-refused.md)
- [A restored cluster's agent could pass for its original's](a-restored-agent-passes-for-its-original.md)
- [A row in a definition shifts its fields](a-row-in-a-definition-shifts-its-fields.md)
- [A block's running query held up writers](a-running-reader-holds-up-writers.md)
- [A soak's memory grew](a-soaks-memory-grew.md)
- [A split failed blocks that conflict with nobody](a-split-fails-blocks-that-conflict-with-nobody.md)
- [A switch of publications skipped the backlog](a-switch-of-publications-skips-the-backlog.md)
- [Batches of additions, or of locks, took nodes past their memory limit](additions-and-spread-locks-pass-the-memory-limit.md)
- [A time in a key made payments queue for a hot row](an-indexed-clock-makes-a-hot-row-queue.md)
- [Bad machines were misjudged beside other loss](bad-machines-are-misjudged-beside-loss.md)
- [`COPY` reads escapes in the client's encoding](copy-reads-escapes-in-the-clients-encoding.md)
- [Expiry deleted what was written while a table was unpublished](expiry-deletes-what-was-written-while-unpublished.md)
- [Plain `cluster forget` hid an old disk](forget-can-hide-an-old-disk.md)
- [New SQL is sent to a node of 0.3](new-sql-is-sent-to-an-old-node.md)
- [Overlapping blocks starved a split, and wide locks held up payments](overlapping-blocks-starve-a-split.md)
- [Readers beside a split stalled payments that are blocks](readers-and-a-split-stall-payments.md)
- [Rows waited for a consumer that had acknowledged them](rows-wait-for-a-quiet-consumer.md)
- [Slow reports made each look-up by a local index wait 0.8 s](slow-reports-hold-up-small-reads.md)
- [Small writers that outran the store left a gap](small-writers-leave-a-gap.md)
- [`$1 BETWEEN n AND $2` takes its upper bound for text](sql-between-types-a-parameter-as-text.md)
- [Two promotions at once split a standby](two-promotions-split-a-standby.md)
- [A bulk commit could skip the wait for the archive](a-bulk-block-skips-the-wait-for-the-archive.md)
- [A restart in an accepted loss leaves a partition refused](a-restart-in-an-accepted-loss-refuses-a-partition.md)
- [Full disks and old marks kept partitions from serving](full-disks-and-marks-still-refuse-partitions.md)
- [A role ends a session by a right that it has just lost](a-role-ends-a-session-by-a-lost-right.md)
- [The bypass of a slow link overtook a block's work](a-bypass-overtakes-a-blocks-work.md)
- [A crossing ended nodes whose certificates' files were spoiled](a-crossing-ends-nodes-with-bad-certificates.md)
- [A `DO` block waited twice its `lock_timeout`](a-do-block-waits-twice.md)
- [A join held all its matches on one node](a-join-fetches-every-match-through-one-node.md)
- [The manual's way to reset a lost password could not work](a-lost-password-cannot-be-reset.md)
- [`MERGE` ran a subquery for each row, and `ROLLUP` refused a stable function](a-merge-runs-its-subquery-for-each-row.md)
- [A procedure's row shifted its fields after a migration, or stopped it half way](a-procedures-row-shifts-after-a-migration.md)
- [A promotion gave up on a store that was well](a-promotion-gives-up-on-a-store-that-is-well.md)
- [A repeated promotion could forget both replicas, or strand a node](a-repeated-promotion-strands-nodes.md)
- [A retry skipped the rows that its dead attempt had locked](a-retry-skips-its-own-locks.md)
- [A snapshot's definer reads a renamed column](a-snapshots-definer-reads-a-renamed-column.md)
- [A stream and expiry followed different publications](a-stream-and-expiry-follow-different-publications.md)
- [A subquery of one megabyte was refused](a-subquery-of-one-megabyte-is-refused.md)
- [An archive did not say which cluster version its rows have](an-archive-hides-its-cluster-version.md)
- [An interrupted `restore --table` left its rows for good](an-interrupted-rescue-leaves-its-rows.md)
- [Deleted tokens stopped a change of authority](deleted-tokens-stop-a-change-of-authority.md)
- [Expiry deleted rows that an advance had skipped, or a rewrite had changed](expiry-deletes-what-an-advance-skipped.md)
- [`NOWAIT` failed on a free row beside a split](nowait-fails-beside-a-split.md)
- [One node that could not fetch stopped a whole standby](one-stuck-node-stops-a-standby.md)
- [`SKIP LOCKED` ran before an earlier update had its lock](skip-locked-runs-before-an-earlier-lock.md)
- [Making and dropping slots was not audited](slots-are-not-audited.md)
- [A simulated client began a transaction after the audit](the-simulators-client-outlasts-its-audit.md)
- [The tombstones of many restarts outlasted a minute](tombstones-outlast-a-minute.md)
- [A query of several transactions said that nothing was written](a-query-of-several-transactions-says-nothing-was-written.md)
- [One refused read has others' small reads refused](a-refused-read-refuses-others.md)
- [A good node waited for good beside an old disk](a-good-node-waits-beside-an-old-disk.md)
- [A rehearsal that is cut short can stop a good node](a-rehearsal-cut-short-stops-a-good-node.md)
- [A rehearsal's disk without replicas stops a partition](a-rehearsals-disk-without-replicas-stops-a-partition.md)
- [A window function fetched every column](a-window-fetches-every-column.md)
- [`cluster finalize` hung on a standby](finalizing-a-standby-hangs.md)
- [Half of a standby of two waited to be vouched for](half-a-standby-waits-to-be-vouched-for.md)
- [Impatient clients lower an overloaded cluster's rate](impatient-clients-lower-the-rate.md)
- [`TRUNCATE … CASCADE` went by a key that never came to exist](truncate-cascades-by-an-unfinished-key.md)
- [Two seeds' partitions had yet to move after 60 s](two-seeds-were-still-splitting.md)
- [Two SIGTERMs beside a drain leave every partition refused](two-sigterms-beside-a-drain-refuse-all-rows.md)
- [One slow or full node kept a standby from crossing a gap](a-slow-or-full-node-stops-a-crossing.md)
- [After a crossing without a slow node, one more loss left nothing to promote](a-crossing-leaves-no-copy-to-promote.md)
- [A promotion at a gap waited out its timeout for a node that died](a-promotion-waits-for-a-dead-node.md)
- [A node whose loads failed late had the others load again and again](a-failing-node-restarts-the-others.md)
- [Three seeds left a gap in the archive](three-seeds-leave-a-gap.md)
- [The archive misread some of its store's answers](the-stores-answers-were-misread.md)
- [A test wrote more than its node had room to commit](a-test-wrote-more-than-its-node-could-commit.md)
- [A whole row lacks a field after an undone `DROP COLUMN`](a-whole-row-lacks-a-field-after-an-undone-drop.md)
- [Two more routes let rows expire unsent, and one paused too much](more-routes-past-a-pause-of-expiry.md)
- [Open: only the built-in superuser can end another role's session in an outage](other-roles-cannot-signal-in-an-outage.md)
- [`SKIP LOCKED` misses a job after a trigger's addition](skip-locked-runs-before-a-triggers-lock.md)
- [Open: small statements get a needless `53200`](small-statements-are-refused-by-stale-readings.md)
- [Open: a node ended without a word](a-node-ended-without-a-word.md)
- [A deposed holder of an advisory lock unlocked it and committed](a-deposed-holder-unlocks-and-commits.md)
- [An old node's last greeting stopped an upgraded one](a-last-greeting-stops-an-upgraded-node.md)
- [A report that was sent whole held up payments for as long as it ran](a-lone-report-holds-up-payments.md)
- [Rows expired after a lost answer had stranded a copied table](a-lost-answer-strands-a-copied-table.md)
- [Open: a message with `SHOW` or a cursor is not retried](a-message-with-show-is-not-retried.md)
- [A renamed publication hid a lost slot](a-renamed-publication-hides-a-lost-slot.md)
- [A small backup's room was misjudged, in both directions](a-restarted-backups-room-is-misjudged.md)
- [A restore marked a check as valid that its rows broke](a-restore-validates-a-broken-check.md)
- [A root's publication hid what another published](a-roots-publication-hides-anothers-changes.md)
- [A statement under 16 MiB got `53200`](a-statement-under-its-limit-is-refused.md)
- [A subscription that was made during a migration missed its pause](a-subscription-inside-a-migration-misses-its-pause.md)
- [An old resume exempted a table from a new archive's pause](an-old-resume-exempts-a-new-archive.md)
- [An open migration kept a subscriber from resuming](an-open-migration-locks-the-pauses.md)
- [Expiry read dates month first, and knew only zones of whole hours](expiry-reads-dates-month-first.md)
- [Open: `TRUNCATE` and `DISABLE TRIGGER` are accepted beside pending checks](statements-are-accepted-beside-pending-checks.md)
- [The checker kills whoever has a dead node's process id](the-checker-kills-by-a-stale-id.md)
- [The checker's PostgreSQL can lose its port](the-checkers-postgresql-loses-its-port.md)
- [Two seeds waited for an operator whom their themes did not expect](two-seeds-wait-for-an-operator.md)

## Found in release 0.5

- [A record with other columns read as NULL, and an assignment changed two fields](a-record-of-another-shape-reads-as-null.md)
- [A woken node ended a session, and answered that there was none](a-woken-node-denies-a-termination.md)
- [Locking cursors, loops' time zones and arrays of domains still gave other answers](remainders-that-gave-other-answers.md)
- [Two moves restarted one report](two-moves-restart-one-report.md)
- [A crash took the survivors past their memory limits, and deletes made a node grow](a-crash-takes-the-survivors-past-their-limits.md)
- [A long `CASE` held up its node](a-long-case-holds-up-its-node.md)
- [A restore had a later commit without an earlier one](a-restore-has-a-later-commit-without-an-earlier.md)
- [A restore to long ago gave a sequence's numbers again](a-restore-to-long-ago-repeats-numbers.md)
- [A standby kept rows that `CHECKPOINT` had erased](a-standby-keeps-erased-rows.md)
- [A sequence's skip overflowed the narrower columns that get its numbers](a-skip-overflows-narrower-columns.md)
