# A verdict on each promise

At 5c590dbb, on real processes of the optimised binary. The numbers are those of the list of 171 promises that was made at c15f16f2. The checks were written, and the verdicts given, by models.

| Held | Held in part | Broke | Unsure | Not tried |
|---|---|---|---|---|
| 99 | 31 | 36 | 2 | 3 |

*Held* means only that what was tried showed no breach. *Held in part* means that a part of the promise was not tried. *Broke* means that at least one case broke it on this binary,
even a known, documented or minor one. The cases of many known bugs were run on purpose; those that need the simulator or many machines were not.

| | Record | Size | Can it fail? |
|---|---|---|---|
| **G** | Calls, messages, pipelines, blocks, snapshots, counters, cancels and the feed, in one graph with real time | 5 runs on 4 to 6 nodes; 99,468 entries, 86,483 commits; 49 faults | It noticed 7 of 7 planted lies |
| **T** | Random SQL and changes of schema, played again on PostgreSQL 15 in their serial order | 6 runs on 3 or 4 nodes; 34,050 transactions, 20,540 committed writers; 98 faults | It noticed 6 of 6 |
| **P** | Payers with wallets of their own, beside G and T, which time each fault and resend lost payments | 60,666 payments | No lie was planted |
| | For the feed, rights and clients: drivers, subscribers and listeners over TLS | 1 run; 5,752 payments; 21 faults | |

None of these four records had a lost commit or a wrong answer. The other verdicts rest on one run of a scenario each.
The faults were kills that lose unsynced writes, power cuts of all, pauses, whole, one-way and partial cuts, lost zones, outages of over 10 s, empty, old, damaged, slow and full disks, clock jumps, moves and splits.
All ran on one crowded machine, with light loads and the disks of G and T in memory, so the timings say little about a real cluster.

| # | Verdict | What was tried |
|---|---|---|
| 1 | broke | Nothing was lost in G, T or P. But with one of three machines away and both other disks put back, an acknowledged row was served old; so it was from a lone disk started without `--join` (both known) |
| 2 | held | 108 commits each waited for a slow disk on their primary or backup, with and without `--no-direct-io`. Kills lost all unsynced writes |
| 3 | held | G, T: all that was read was still there after power cuts and lost disks |
| 4 | held | G, T, P: no write appeared twice |
| 5 | held | G, T, P: no refused write was saved or seen |
| 6 | held | G, T, P: lost answers, hang-ups and 08007 |
| 7 | held | P: 125 payments were sent again under their id |
| 8 | held | G, T, P and outages of over 10 s: every outcome was true, a procedure's too |
| 9 | held in part | 12 ids were answered truly after the erring node restarted, and nothing committed later. No NULL was seen, and the hour was not waited for |
| 10 | held | Procedures and `DO` beside PostgreSQL. One that an outage cut off kept its 45 whole parts, and said so |
| 11 | held | G, T: nodes were added and removed while one or all were killed |
| 12 | broke | It says so, and refused two damaged logs. With the log's end wiped and its seal put back, it served without the last row (known) |
| 13 | held | G had no cycle. In T, PostgreSQL gave every answer |
| 14 | held | G, T: both orders fit real time |
| 15 | held in part | G, T: pauses and clock jumps. Not `restore --as-of` after a fast clock |
| 16 | held | G: counters at their floor, also in shares. T: guards, checks and overflow |
| 17 | held | G, T: `RETURNING`, `FOR UPDATE` and triggers, with last-agent commits |
| 18 | held | G, T. Ten writes of 300,000 rows, with six kills and 189 counts |
| 19 | held | G, T: read-only blocks, some of which idled |
| 20 | held | G, T, and a scenario for each of reading, writing and locking afterwards |
| 21 | held | G, T: the reads of refused blocks were judged too |
| 22 | held | G, T: savepoints and handlers, also around changes of schema |
| 23 | held | `COPY`s of 300,000 rows through kills. G: over 1,700 cancels and timeouts |
| 24 | held | T: pages by key and index, both ways, with and without buckets |
| 25 | held | 5,254 jobs through kills and pauses; rows that were only read; a job behind a trigger's addition |
| 26 | held | G, T: splits, and tables that were given buckets, another column or a copy on each node under load |
| 27 | held | G, T: nodes that were cut off or woke alone. Scenarios for a revoke and a changed type |
| 28 | held | G, T: scans through all faults |
| 29 | held | T: each of 2,363 errors fitted an instant of its request. Data and constraint errors were compared as one class |
| 30 | unsure | P waited at most 0.25 s in 15 faults. In G, four transactions on hot rows once took up to 1.1 s, against 0.52 s with no fault. That is not traced |
| 31 | held in part | P: 0.14 to 0.25 s for a silent machine. Not without UDP, nor under heavy load |
| 32 | held in part | P: at most 0.04 s, against 0.06 with no fault. Only under a light load |
| 33 | broke | No such error in G's or P's single faults. But one message with `SHOW` or a cursor got 40001 when another node was killed (census-2) |
| 34 | broke | Whole within 13 s after each fault that was timed. With up to 300 ms of lasting jitter, a few MB were not rebuilt in 100 s, in one run of three (census-5) |
| 35 | held | No rows were copied after a pause of 7 s or a crash of 1.5 s. They were after a crash of 5 s |
| 36 | held | P: loss, a narrow link, a slow disk and a tenth of the CPU cost at most 1.2 s, and the cluster was whole afterwards |
| 37 | broke | G, T: empty, old and damaged disks cost 0.06 s. But a lone old disk without `--join` was served (known) |
| 38 | broke | G, T: starting them was enough. But a shrunk cluster waited for a removed member in `--join` (known) |
| 39 | held in part | G, T: an empty or old disk returned first, and nothing was lost. After a rehearsal's snapshot, partitions waited until that disk was emptied (known) |
| 40 | broke | In two trials 79 rows were refused, 121 current and none old. With the witness away, old rows were served (known) |
| 41 | held in part | P: a lost zone or link cost at most 0.28 s, on six nodes under a light load. Not at the peak |
| 42 | held | The roles were in three zones after each return, and a further kill was survived |
| 43 | held in part | The first zone by label went on within 0.21 s. Not with a zone of one machine |
| 44 | held | Disks of 400 MiB gave 53100, served all else, and took rows 1.3 s after they grew |
| 45 | held in part | Failing syncs gave status 74, and no client of the others saw an error. The unit was not run |
| 46 | broke | 53200 for new rows, while reads, slots, `TRUNCATE`, `DROP`, expiry and a small delete went on. A delete of 100,000 rows got 53200 (known) |
| 47 | held in part | A small full node shed replicas, and took none in another's drain. The thresholds were not measured |
| 48 | broke | One row's queue refused after 4.0 s, with no failover. But 1,500 costly calls waited up to 5.3 s, and none was refused (known) |
| 49 | broke | A burst of reports was worked off. Of 8,612 costly statements that were resent after 1.5 s, 26 were answered (known) |
| 50 | held | Rings of 2, 3 and 7 had one victim each. Ordered blocks got no 40P01, and 419 crossing ones ended within five tries |
| 51 | broke | T agreed with PostgreSQL throughout. Five cases differ in an error: three known, and two beside pending deferred checks (census-4) |
| 52 | broke | 20 missing features got 0A000, also under a handler. `UNLOGGED`, a fill factor and a BRIN index are accepted and ignored (documented) |
| 53 | held | 14 statements beside PostgreSQL, and T |
| 54 | held | T: keys, an exclusion constraint, and foreign keys with each action, under races |
| 55 | broke | T: deferred keys held. A partition's deferrable key was checked at once (known) |
| 56 | held | T: immediate and deferred triggers, and two whose order shows |
| 57 | held | 23 statements beside PostgreSQL, and T |
| 58 | held | T: each kind of index came and went under load. G: reads by unique indexes |
| 59 | held | Unique indexes on 200,000 changing rows, through a kill and a drain |
| 60 | held | A duplicate and a division by zero, with and without `CONCURRENTLY` |
| 61 | held in part | A join and a grouping of 600,000 rows were right on nodes of 256 MiB. Passes were not counted, and 100 million rows not tried |
| 62 | held | T: range, list, hash and default partitions. Four types of hash key beside PostgreSQL |
| 63 | held in part | G: no repeat through any fault, nor after a rolled-back `ALTER`. Not after a promotion |
| 64 | held | G: all draws fitted real time |
| 65 | held | 2,815 entries through kills and pauses, and the old case of a ledger |
| 66 | held | T: 515 committed transactions changed the schema |
| 67 | held | T: renames, columns, types, constraints, partitions, views and functions raced with writes |
| 68 | broke | 16 statements of renames, settings and drops agreed with PostgreSQL. A check whose column an earlier release had retyped rounds otherwise (known) |
| 69 | held | A view, a function, a domain and an enum |
| 70 | broke | An idle block with writes, DDL and a grant cost 0.02 s. One that had scanned without an index held other rows for all its 1.5 s (known) |
| 71 | broke | A plain report on all rows cost 0.12 s. One by keys, an index, `EXECUTE` or after `set_config` held a payment for its whole run (census-1) |
| 72 | broke | Writers waited 0.3 s for an idle reader, and 1.1 s for a busy one. A later query that still ran did not give way (known) |
| 73 | broke | Grants, functions and columns cost 0.01 s. One payment of 12 waited for a change's paused coordinator (known) |
| 74 | broke | Small writes cost 0.04 s. One of 300,000 rows held another table's payments for 0.41 s, against 0.02 (documented) |
| 75 | broke | Updates of 100,000 other rows cost 0.1 s. Among overlapping idle blocks, a table's update held another row for 2 s (known) |
| 76 | broke | An index and a validation on 200,000 rows cost 0.09 s. An index on a hot value made payments queue (known) |
| 77 | held | 32 open changes each took 0.01 s. A lesser one got 40001 after 0.5 s |
| 78 | held | 20 open additions and a read of another column |
| 79 | broke | With an indexed clock, or an uncached id, payments queued for the hot row at a quarter of their rate or less (known) |
| 80 | held | A parent was updated, and could not be deleted, under an open child |
| 81 | broke | Nine kinds of wait ended in time, and `NOWAIT` in 20 ms. Beside an open migration of a published table, 0.3 s had not fired after 10 s (wires-8) |
| 82 | held in part | 303 blocks that locked 3 to 256 keys had no deadlock. Beyond the promise, a join and a queue of 400 jobs had one (known) |
| 83 | held in part | The median wait beside a loop, a join or a `DISTINCT` was 0.7 to 1.2 ms, and the longest 107. Making 19,800 tables and indexes cost 0.23 s, and no failover. No huge value |
| 84 | held in part | 3,000 TLS logins at once held payments for 0.07 s at most. They did not reach 2,000 a second |
| 85 | broke | COPY out and in of 16 types as text, CSV and binary, both ways with PostgreSQL; random sessions beside PostgreSQL, but for small differences in failed blocks. A batch that times out loses its earlier rows, and a deferred notice follows its tag (known) |
| 86 | held | 3,000 damaged requests; no XX000 or node's end, through kills, pauses, cuts and drains |
| 87 | broke | 12 greedy clients kept a node within 256 MiB. Expiry beside retried inserts took nodes of 200 MiB to 219 (leases-3) |
| 88 | held | A cancel through another node, of a sleep, a lock wait and a loop; a hang-up; random cancels, timeouts and terminations at commits |
| 89 | broke | It revived a block after five kinds of error. After a timeout it got 40001, and a restored row stayed locked (known) |
| 90 | held | An idle block and a stalled COPY end after a minute; a client whose address has vanished loses its lock |
| 91 | held | Three encodings, DMY and refused values, beside PostgreSQL |
| 92 | held | wires-1, an unlock before COMMIT; three sessions count under a lock, through kills, pauses, cuts and drains |
| 93 | held | Six waiters on three nodes in order; freed by a hang-up and by a paused node |
| 94 | held in part | asyncpg and postgres.js prepare again after ADD COLUMN; psycopg 2 and 3; SQLAlchemy reflects; pgjdbc, pgx, and node-postgres by pgbouncer, over TLS, through kills, pauses, cuts and drains. Not tried: the other clients and frameworks |
| 95 | broke | pg_dump beside transfers, loaded into PostgreSQL and Shardline. Two views from 0.2 did not load (known) |
| 96 | broke | Six PostgreSQL subscriptions, `pg_recvlogical` and a replayer had everything through faults. After a switch of publications a backlog was not sent, and an inherited slot took its original's position (both known). Not Debezium |
| 97 | held | Old rows, sums and real time, through kills, pauses, cuts and drains; a wrong clock |
| 98 | held | LSNs, and changes sent again, through kills, pauses, cuts and drains |
| 99 | held | Resuming at any node, through kills, pauses, cuts and drains, and beside an open migration. For that one's lock timeout, see 81 |
| 100 | held | A column list with a filter and publish; random programs under filters and shares; filters in a subscriber's copy and stream |
| 101 | held | 24 MB through a feed of 4 MiB a node: the stalled slot is lost with 55000, and the read one has all; wires-3, a renamed publication |
| 102 | held in part | TRUNCATE and ADD COLUMN arrive after two of three nodes were down. Not tried: a full feed |
| 103 | held | A message of nearly 1 MiB, and one rolled back; messages and savepoints, through kills, pauses, cuts and drains |
| 104 | held | Four listeners, through kills, pauses, cuts and drains |
| 105 | held | 600 live rows stayed, and cascades and a trigger ran once for each of 300; a fast clock, two kinds of date in text, and zones |
| 106 | broke | Expired rows were gone after 65 s. A quiet consumer that had switched, and an old renamed publication, held rows back (known) |
| 107 | broke | It held through faults and a lost answer. Rows expired unsent after a subscriber's origin was advanced (known), and for a subscription made while a migration's commit waited (what is left of wires-4) |
| 108 | broke | 12 ways to pause held through a kill. A subscription made while a migration's commit waited got no pause, and 90 of 100 rows expired unsent |
| 109 | held | Neither expiry's deletes nor their cascades are sent, and a client's are |
| 110 | held in part | A backup beside payments: whole, with all acknowledged before it and all that they read; one database |
| 111 | held | Tests/kept's schemas, roles and rights from 3 nodes into 4, with all their answers; no regclass key |
| 112 | held | A flipped bit and a missing file are refused with the target unchanged; a full target is refused; a check that no longer passes is named. Another, which is true only in its database's zone, came back `NOT VALID` (leases-6) |
| 113 | held | The first node killed during a backup, and during its restore, of 400,000 rows |
| 114 | held | 4 instants into 1 to 4 nodes: whole payments, what they read, a role, a sequence |
| 115 | held in part | Each had all acknowledged 1 s before, and nothing sent 1 s after; no wrong clocks |
| 116 | held in part | Those instants were closed under reads; the order of unrelated commits was not judged |
| 117 | held in part | Payments go on with the store away and the standby paused; instructions not counted |
| 118 | held in part | A store that is away for 6 s is shown and leaves no gap; the sixteenth was not passed; instants in a failover, a move with splits, and a restart were restored |
| 119 | held | Damaged and missing bases and segments, and times before and after, by restore and --check |
| 120 | held | --check passes as soon as --continuous returns; the command and all nodes killed as the first restarts, then --finish if it is needed |
| 121 | held | A dropped table's 500 rows |
| 122 | held | No plain text in the files, mode 700, refused with no key and a wrong one |
| 123 | held in part | A restored cluster is refused the original's archive; no disk snapshots |
| 124 | held | Follows within seconds after one node and all are killed; SQL is closed; one disk of three was spared |
| 125 | held | The original killed under load, the archive deleted and a node dead |
| 126 | broke | Names a dead node, refuses to leave out two of three, gives up on a lost archive, and is repeated. When a node died during a crossing, it waited out its timeout and named the healthy ones (stragglers-4) |
| 127 | held | The manual's planned switch |
| 128 | broke | It is silent once fenced. Unfenced, it answered with an old row 10 s after the promotion (documented) |
| 129 | broke | A standby of two, promoted without one, after a gap and a reload that was cut short. After a crossing without a slow node, the loss of the store and one node left nothing to promote (stragglers-1) |
| 130 | held | 0.4 and this release under load: forward, back and forward, by drains and a kill |
| 131 | not tried | No SQL feature of 0.5 was found that is gated on finalize |
| 132 | held in part | 0.1's killed cluster; 0.2's killed cluster; 0.3's killed cluster; 0.4's killed cluster; only one order of starts |
| 133 | held in part | Backups of five versions, and 0.4's archive and standby, gave their answers. Not the views of 0.2 that must be written anew |
| 134 | held | 0.4 on a finalized directory stops, says why, and leaves its log |
| 135 | held | Refused with an old member and a dead one; then 0.4 neither opens a directory nor joins |
| 136 | held | 0.2's misplaced row is named, mended and finalized again; 0.2's generated column is rebuilt |
| 137 | held in part | packaging/build and packaging/test in a scratch root: install, upgrade, purge; no running systemd |
| 138 | held | The longest wait in an add, a drain and a removal was 0.09 s |
| 139 | held in part | No error for another node's clients in a drain, restart and removal; a busy block of 14 s commits |
| 140 | held in part | An idle block delays a drain by under 15 s in all; no role without rights |
| 141 | held | Add, drain and remove killed and repeated; TERM, INT, QUIT and KILL |
| 142 | held | Fails with a member dead or paused; after it succeeds, any node can be lost |
| 143 | held | Two disks of three lost: refused after plain forget, served after --accept-data-loss |
| 144 | held | A dead machine replaced at another address, one removed, and one forgotten, under load |
| 145 | held | The old directory stops its node, twice, and keeps its log's files |
| 146 | held in part | A duplicate name stops, an empty disk forms no cluster, another cluster's node is refused; no rehearsal |
| 147 | held | 4 nodes on 3 labels: status says that any machine can go, and the two of one label are killed |
| 148 | held | A rebuild of 30 MB at 4 MB/s takes over 5 s, with --cores changed |
| 149 | held in part | 12 partitions double for a fourth node under load; not by size |
| 150 | held | 80 routes to a table without rights; random rights beside PostgreSQL |
| 151 | unsure | Grants and revokes seen by open sessions, through kills, pauses, cuts and drains. But on a node that slept through the revoke of a role, one who had set that role ended a session, and was told that it had not (leases-5) |
| 152 | held | Remote clients need TLS; tokens; monitor.token cannot post; a node of another authority stays out |
| 153 | held | --listen beyond loopback is refused, for each port |
| 154 | held | Wrong, missing and changed passwords, near and far, and the superuser's |
| 155 | held | A warning at 10 days; SIGHUP with a bad key, then new files and a new token |
| 156 | held | A definer under a caller's path, temporary table and temporary view |
| 157 | held | Expiry's trigger, and a superuser's check and refresh, run as the owner |
| 158 | held | A definer's constraint error, and sizes; a deadlock inside a definer names no key |
| 159 | held | A guest sees no statement or key; pg_monitor does, and cannot end a superuser |
| 160 | held | 19 forms of constants and passwords |
| 161 | held | 80 routes to an audited table; logins, grants and reads are logged, through kills, pauses, cuts and drains |
| 162 | broke | Calls add up over three nodes; a wait is seen from a third; a paused node is warned of. A deferred write's timeout was counted for a later statement (known) |
| 163 | held in part | /readyz fails with two of three nodes dead. Not tried: a stuck thread, and the alerts |
| 164 | not tried | It needs many machines. At 5,000 a second on three small nodes the books were right, with a p99 of 17 ms |
| 165 | not tried | No cluster had more than six nodes |
| 166 | broke | Rows, values and `COPY` rows were taken or refused as stated. A statement with a literal of 15.9 MiB got 53200 (census-3) |
| 167 | held | Nesting, calls and operands under and over their limits, and a costly expression |
| 168 | held in part | On a node of 256 MiB a statement, cursors and an open block each got 53200. Not the 2 GiB |
| 169 | held | 20 connections and three superusers', beside 700 that never logged in |
| 170 | held | Under and over each limit |
| 171 | held | Each was made up to its limit, and refused beyond |
