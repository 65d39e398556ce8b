# What is promised, and whether it held

At f939824, before the work on release 0.3. Sources: **B** and **P** the requirements that the design began with, **R** the README, **D***n* promise *n* of `docs/concepts/promises.md`, and other pages of `docs/` by name.
A check in `code` is a verdict of [the fault rig](../tests/faults/README.md), `tests/faults/run`, with its plan in brackets if only one tries it. "+ *work*" is the checker's `--beside`, which the rig runs. *bugs* is a case written for one finding.

**held** means that the rig found no breach in 69 trials, with 626 acts and 3.9 million acknowledged transactions, on one busy machine. **BROKEN** names findings in [`bugs/`](bugs/README.md), whose own reproductions are the
evidence; "rig held" beside it means that random faults do not reach them. **▲** marks where the documents promise less than B or P, or take a promise back on another page. The stronger one stands.

[Later verdicts](promise-checks.md) are given against this list.

## Saved means acknowledged

| # | Promise | Source | Check | At f939824 |
|---|---|---|---|---|
| 1 | A transaction that was acknowledged is still there after any kill, pause, cut, failover or move. | B, P1, D1 | `saved` | Rig held. **BROKEN**: clients-1, transactions-1, schema-1, sql-1 |
| 2 | It is synced on two machines first, so it outlasts a power cut of all, even with one disk lost. | P1, R, D1 | `saved` (outages); unsynced writes are dropped | Rig held. **BROKEN**: durability-14 |
| 3 | What a committed transaction read is as durable as what it wrote. | P1, D1 | `saved` | held |
| 4 | A transaction takes effect once, however often the server retries it. | P1, D2 | `once` | held |
| 5 | A resend under the same unique key is told "duplicate" if the first one committed. | D2, clients | `once`, `true-errors` | Rig held. **BROKEN** by a wrong clock: promises-1 |
| 6 | After any error but 08007, nothing of the transaction is ever saved. | P1, D3 | `refused-not-saved` | Rig held. **BROKEN**: clients-10, schema-9, transactions-7 |
| 7 | A transaction of unknown outcome commits whole and once, or not at all. | P, D | `all-or-nothing`, `once` | held |
| 8 | A migration, with in-doubt commits and crashes in its midst, neither loses nor repeats a commit. | B | `saved`, `once` (outages, moves) | held |
| 9 | A wrong clock costs no data and changes no answer. ▲ operations lets it delete rows, and promises lets it reorder the feed. | P, R, D | `wild-clock`, `clock-jump`; *bugs* | **BROKEN**: promises-1, promises-2 |

## Strictly serializable, and all or nothing

| # | Promise | Source | Check | At f939824 |
|---|---|---|---|---|
| 10 | One order of the committed transactions explains every row, absent row, range, sum and count. | B, P2, D4 | `serializable` | Rig held. **BROKEN**: schema-6, schema-10, isolation-3 |
| 11 | One that was acknowledged before another began comes first, on any nodes and keys. | P2, D4 | `serializable` | held |
| 12 | Reports and read-only transactions are no exception, and a snapshot never changes. | P2, D15 | `serializable`; + reports | held |
| 13 | Guards and `CHECK`s on a hot row act on its exact value. | P2, R, D5 | `serializable` (shares) | held |
| 14 | A hot row's value is exact wherever it is copied, though a last agent commits it. | D16, D17 | + ledger, transfers; the `hot` payers | held |
| 15 | Whoever dies, all of a transaction's writes take effect or none, and no reader sees a part. | B, P3, D6 | `all-or-nothing` | Rig held. **BROKEN**: clients-1 |
| 16 | What is rolled back to a savepoint is gone, and the rest commits. | D10 | + savepoints | Rig held. **BROKEN**: clients-1, clients-12 |
| 17 | A `COPY` is one transaction, and a canceled statement has not committed. | D12 | + copy, cancel | held |
| 18 | Foreign keys, unique indexes and deferred constraints hold across shards. | D13, D21 | + constraints, triggers | Rig held. **BROKEN**: schema-7, sql-10, crashes-2 |
| 19 | A trigger fires once for each change. | D21 | + triggers | held |
| 20 | A page by `ORDER BY … LIMIT` has no phantoms. | D20 | + pages | held |
| 21 | A sequence never repeats a number. | D11 | + sequences | Rig held. **BROKEN**: schema-8, schema-18, sql-5 |
| 22 | An advisory lock has one holder, and a deposed holder's writes do not commit. | D19, clients | + advisory-locks | Rig held. **BROKEN**: durability-3 |
| 23 | Splitting a partition or a counter changes no answer. | D26 | All safety verdicts (splits, shares, dense) | held |
| 24 | `SKIP LOCKED` is the one read that is not serializable, and gives each row to one taker. ▲ P2 allows no exception; this one is asked for by name. | sql | By hand, under the `dense` faults; *bugs* | **BROKEN**: isolation-2 |
| 25 | Each part of a procedure that commits takes effect once, in order. | D | By hand, under the `dense` faults | held |

## Refuse rather than be wrong

| # | Promise | Source | Check | At f939824 |
|---|---|---|---|---|
| 26 | A node that is cut off, or wakes after it was replaced, never answers from stale rows, schema or rights. | B, P4, D7 | `serializable`; + beacons; 55 kinds of statement by hand | Rig held. **BROKEN**: promises-9, durability-3 |
| 27 | A node on an empty, old or damaged disk never serves that copy, nor overwrites a good one. | P4, D7 | `saved` (one-machine, outages) | Rig held; damage not checked. **BROKEN**: durability-2, durability-10 |
| 28 | A scan that misses a shard fails, and gives no partial result. | P4 | `all-or-nothing`: the reports' sums | held |
| 29 | An error that states a fact was true during the request. Doubt is 40001 or 08007. | P4, D8 | `true-errors` | **BROKEN**: promises-10, known-10, transactions-9 |
| 30 | What a `BEGIN … COMMIT` reads is right. ▲ D vouches for it only if it commits; P4 has no such limit. | P4, D | `all-or-nothing`, `serializable`: refused blocks are judged too | held |
| 31 | With both disks of a partition lost, its rows are refused, unless the old copy lacks only the last second. ▲ D adds two more blind spots. | P, D | `two-disks`; `shardline-checker two-disks` | Rig held. **BROKEN**: durability-1, known-2 |
| 32 | Such rows are served empty or old only on an operator's command. | P, operations | `two-disks` | Rig held. **BROKEN**: durability-1, durability-7 |
| 33 | `cluster wait` succeeds only when every member is up and every partition is whole. | operations | `two-disks`, `whole-again` | Rig held. **BROKEN**: durability-11 |

## What faults cost

| # | Promise | Source | Check | At f939824 |
|---|---|---|---|---|
| 34 | One killed, paused or cut-off machine delays a transaction by a second at most. ▲ D calls it a goal, R has "seen two", and limits allows 2 s. | P, B | `wait:one-machine` | Unsure. Of 190 faults the median was 0.69 s. 22 passed 1 s on a saturated machine, one by more than its control. **BROKEN**: promises-13, and in the simulator known-11 |
| 35 | That goes for all locks of a dead machine's clients, in-doubt rows among them. ▲ clients allows advisory locks 3 s. | B, P | `wait:one-machine`; *bugs* | Rows held. **BROKEN**: promises-8 |
| 36 | An empty, old, full or stalled disk costs no more than a killed machine. | P, D | `wait:one-machine` | As 34 |
| 37 | A transaction that is sent whole gets no error from one machine's failure, or from a conflict. | clients | `no-error:one-machine` | held |
| 38 | Lost replicas are rebuilt without an operator. | P, D | `whole-again` (big: `attrition`) | Rig held. **BROKEN**: durability-8 |
| 39 | A machine with a slow disk, network or CPU is done without in 5 s, and gets its partitions back. | D | `wait:slow-machine`, `wait:slow-machine-later` | Held on private rows; unsure on a saturated machine |
| 40 | Transactions that do not need the dead machine hardly notice. | D | `shardline bench --apart-from` | Not checked |
| 41 | When several or all machines stop, starting them is enough, in any order and at any address. | P, operations | `whole-again` (outages) | Rig held. **BROKEN**: transactions-1, security-7 |
| 42 | Meanwhile only the affected data is unavailable. | P | By hand, with two of six down | held |
| 43 | With one disk lost and others down, nothing is lost, even if the bad one returns first. | P, D | `saved` (outages) | held |
| 44 | After any fault, the cluster is whole again within 90 s. | D | `whole-again` | **BROKEN**: schema-17, promises-12 |
| 45 | Adding or removing a node costs only brief waits. ▲ limits allows 3.4 s, and 8 s beside bulk writes. | B, P | `wait:move` | Held with no DDL. **BROKEN** beside changes of schema: promises-3 |
| 46 | In a removal or a rolling restart, only that node's clients notice; a move waits for transactions and reports. ▲ limits lets a snapshot fail. | operations | `no-error:move` | **BROKEN**: promises-6 |
| 47 | A cycle of locks across nodes is found and broken, and a client that retries cannot starve. | B, sql, clients | The checker's waits; *bugs* | **BROKEN**: transactions-4, transactions-5, clients-6 |
| 48 | Overload or a costly statement does not cause a failover. | architecture, clients | *bugs* | **BROKEN**: transactions-3 |

## Between clients

| # | Promise | Source | Check | At f939824 |
|---|---|---|---|---|
| 49 | A change of schema or rights holds up only those who need its rows. ▲ limits admits 16 s. | P5, D18 | `wait:neighbour` | **BROKEN**: promises-3, schema-11, schema-12 |
| 50 | So does an idle transaction, also while a change or a report waits behind it. | P5, D18 | `wait:neighbour`; + bystanders; *bugs* | **BROKEN**: promises-4, promises-5, schema-13, security-14 |
| 51 | So does a write to a reference table. ▲ sql says that it briefly stops the cluster. | P5 | `wait:neighbour` | Rig held. **BROKEN**: schema-15 |
| 52 | A report reads a snapshot, and holds up nobody. ▲ limits allows 2 s among bulk writes. | P5, R | `wait:neighbour` | Held, unless it stores its result: promises-4 |
| 53 | Additions to one row run side by side, and no hot row's lock is held across the network. | B, R | `shardline bench` | Speed; not checked |
| 54 | An index is built beside the traffic, and is complete. | R, D24, schema | `wait:own-table`; + backfill | Complete. Open blocks get 40P01 meanwhile, and waits are unsure |
| 55 | A split holds up a partition for one commit, and an open transaction holds up only the split. | operations | By hand | Held by hand. **BROKEN**: schema-13 |
| 56 | No statement crashes a node. | P6 | `no-crash`; *bugs* | Rig held. **BROKEN**: security-3, security-7, transactions-2 |
| 57 | Every statement gets an answer or an error. | P6 | *bugs* | **BROKEN**: clients-2, security-10, crashes-1, crashes-3, isolation-1 |
| 58 | No client takes a node past its memory limit. ▲ operations lets backup replicas grow past it. | P6, clients | *bugs* | **BROKEN**: security-8, security-9, security-11, clients-7, known-5, schema-5 |
| 59 | No role learns, locks or does what it has no right to. | P6, clients | *bugs* | **BROKEN**: security-1, security-2, security-4, security-13, operations-3, operations-5 |
| 60 | A revoke or a new password holds on every node once it commits. ▲ limits exempts open transactions. | D14, clients | + rights | Rig held. **BROKEN**: security-5 |
| 61 | With `--certs`, all promises hold as without, and outsiders are kept out. | operations, D | All verdicts (tls); *bugs* | Rig held. **BROKEN**: security-12 |

## Schema, feed, expiry and operations

| # | Promise | Source | Check | At f939824 |
|---|---|---|---|---|
| 62 | A change of schema is a transaction, holds on every node once it commits, and races have one order. | D9, D22 | + schema, functions, migrations, designs | Rig held. **BROKEN**: schema-1, schema-10, clients-3 |
| 63 | The feed has every commit, whole, once and exact, through failovers, moves and restarts. ▲ limits lets one transaction end every slot. | D25, operations | `feed` | Rig held. **BROKEN**: promises-7, schema-4, schema-14 |
| 64 | Its order respects every conflict between writers. | D25 | `feed` | held |
| 65 | Its order is a serial one that fits real time. ▲ D exempts commits that do not conflict. | P2, operations | `feed-in-real-order` | **BROKEN**: promises-2 |
| 66 | Expiry deletes only rows that have expired, and leaves none. | D23 | + expiry; *bugs* | Rig held. **BROKEN**: promises-1, schema-2 |
| 67 | Expiry waits until the slots have a row's changes. | operations | *bugs* | **BROKEN**: schema-3 |
| 68 | A committed notification reaches each listener once, or that listener is closed. | clients | `notifications` | **BROKEN**: promises-11 |
| 69 | One session's notifications arrive in the order sent. | clients | `notifications-in-order` | **BROKEN**: promises-2 |
| 70 | A backup goes on through another node if one dies. | operations | `backup` (outages) | Held. For a restore, **BROKEN**: durability-12 |
| 71 | A backup is one consistent copy, and restores into an empty cluster of any size. | operations, D | *bugs* | **BROKEN**: durability-4, -5, -6, -9, -13, clients-5, security-6 |
| 72 | Adjacent releases share a cluster, and a node can go back until it is finalized. | D27, operations | `make test-upgrade` | Not checked here. **BROKEN**: operations-7 |
| 73 | Answers and SQLSTATEs are PostgreSQL 15's, and what is missing is refused with 0A000. ▲ sql lists silent differences. | R, sql, D | *bugs*; `make test` | **BROKEN**: sql-1 to sql-13, clients-4, -8, -9, -14, known-6, operations-1, -2, -6 |
| 74 | The applications in migrating run unchanged, and `pg_dump` moves a database in and out. | migrating | `make test-applications`; *bugs* | Applications not checked. **BROKEN**: known-9 |
| 75 | 220,000 transactions a second on 200 nodes, and a test cluster of up to 1,000. ▲ R misses its 10 ms, and limits says that 1,000 do not keep up. | B, R | `shardline bench` on real machines | Not checked |

## New in release 0.4

At a164a409. **C** is the changelog. What a promise that is not checked here rests on is named in brackets.

| # | Promise | Source | Check | At a164a409 |
|---|---|---|---|---|
| 76 | A draw from a sequence that begins after another has ended gets a later number, unless `CACHE` is above 1. | D11, sql | + sequences | held |
| 77 | A ledger that locks its account, or adds to it, finds its latest entry by the highest id. | sql | + sequences; *bugs* | Rig held. **BROKEN** if it then read by a unique key; see 114 |
| 78 | Each change in the feed has a higher LSN than the one before, and the same one whenever it is sent. | operations, C | + feed, batches (queue) | held |
| 79 | `SKIP LOCKED` and `NOWAIT` wait for a transaction that has only read the row. With 24, which the record now judges. | D28, sql | + jobs (queue) | Held. `NOWAIT` not checked |
| 80 | Expiry is paused wherever a consumer may lack rows, through failovers and restarts, until it is resumed. ▲ The known issues list exceptions; see 115. | operations | *bugs* | Its case passes; not checked under faults. **BROKEN** by those |
| 81 | The recipe catches up an archive that is not empty. | operations | (The server's tests) | Not checked |
| 82 | A transaction that takes a table out of a publication commits within an hour, or gets 40001. | operations, C | (The server's tests) | Not checked |
| 83 | On a full node, deletes, `TRUNCATE`, `DROP`, expiry and every use of a slot go on. ▲ limits refuses big deletes, and lets expiry pass the memory limit, against 58. | operations | By hand | Held for dropping a slot and a publication |
| 84 | An accepted loss drops the rows of no node that was not given that order: an older directory stops its node. ▲ A known issue has a rare exception. | operations, C | *bugs* | Its case passes. **BROKEN** by that |
| 85 | What any release stored opens in every later one; from 0.1 and 0.2, after all nodes have stopped. ▲ Log format 2 needs a backup. | operations, C | (The server's tests `kept::`) | Not checked |
| 86 | Drivers prepare a cached statement again when its columns have changed. | C | *bugs* | held |

## With several cores, zones and tickets

Added at fb074d53. [The checks](promise-checks.md) have their verdicts.

| # | Promise | Source | Check |
|---|---|---|---|
| 87 | Every promise holds with several cores a node, and their number can change at any restart. | B, operations | All verdicts: each start draws 2 to 4 |
| 88 | A commit is on both disks before its client hears, though a backup votes or answers for its primary. | B, P1 | `saved`, with unsynced writes dropped |
| 89 | A block's `UPDATE 1` never rests on a stale row. ▲ It does not show that the block's earlier locks are still held. | D | `serializable`, `all-or-nothing`: the `block` and `peek` clients |
| 90 | The loss of one of three zones, or a cut between two, costs no more than a machine's. | B, D, operations | `wait:one-machine`, `no-error:one-machine` (zones, everything) |
| 91 | Within 30 s of that loss a small cluster survives another machine's, or a cut between the last two zones. It goes back by itself when the zone returns. | B, operations | `whole-again` (zones) |
| 92 | A zone can be drained and forgotten, and a running cluster takes zones from a rolling restart. | B, operations | `no-error:move` (zones), for the drain |
| 93 | `cluster status`, the console and a metric say truly what loss would be survived. | B, operations | (The server's tests) |
| 94 | A silent machine costs 0.3 s. ▲ operations says "usually", and limits allows 0.65 s on a noisy host, without UDP, or for a stalled disk. | B, operations | The rig's table of waits; its verdict still allows 1 s |
| 95 | A replica that returns within 10 s, or 3 s of a crash, catches up from the log. | B, operations | (The simulator) |
| 96 | Rebuilds keep to a rate, and never get a healthy node failed over. | B, operations | The waits and failovers of `rebuild` |
| 97 | Neither ten minutes flat out nor a storm of logins fails a node over. | B, C | `shardline bench`; by hand |
| 98 | A nearly full node sheds replicas to those with room, and a nearly full disk refuses rows and leaves its node up. | B, operations | (The server's tests) |
| 99 | Certificates and their authority are replaced with no restart, and open connections go on. Files that do not fit are not taken. | operations | `no-error:return`, `whole-again` (tls: `new-authority`) |
| 100 | A client whose machine is silent for a minute loses its session and its locks. SCRAM can be bound to the channel. | C | *bugs* |
| 101 | With tickets, 63 to 65 and 78 still hold. With `real_time_order = false`, the order is still serial. | D25, operations | `feed`, `feed-in-real-order` (ticketless) |
| 102 | A local or partial index changes no answer, and a partial one holds only the rows that meet its `WHERE`. | schema | + constraints; *bugs* |
| 103 | Guards and `CHECK`s over several columns of a hot row stay exact under escrow. | P2, sql | (The tests of `sql`) |
| 104 | Nodes of 0.3 and 0.4 keep every promise side by side under faults, and through `cluster finalize`. | D27, operations | All verdicts (upgrade) |

## With the archive, key locks and outcomes

Added at bd614d8b.

| # | Promise | Source | Check |
|---|---|---|---|
| 105 | Any instant in the archive restores whole transactions, with all that they read. Failovers, moves, splits and restarts leave no gap. | archive | `archive` (everything) |
| 106 | A table can be restored alone. A damaged piece is named, and a clone cannot spoil its original's archive. | archive | (The server's tests) |
| 107 | A promoted standby has every commit that was acknowledged before the time that it shows. | standby | The checker's `--standby` |
| 108 | An idle block that has only read gives way to a writer within 0.25 s, and its reads still agree. | D18, known-issues | `all-or-nothing`: the `idle` clients; + bystanders. The time is not judged |
| 109 | Foreign keys hold, though their checks do not block updates of the parent. | D13 | + constraints |
| 110 | Partitions that are split together keep every promise. | operations | All verdicts, with 32 partitions or more |
| 111 | A GIN index changes no answer. | schema | `indexes` |
| 112 | After 08007, any node's `shardline_outcome` is true and final. It is NULL only after an hour, or a restart of the node that gave the error. | D, clients | `outcomes` (doubts, everything) |
| 113 | The views of locks, sessions and statements, and the audit log, neither harm a node nor stop payments. | P5, P6 | `monitor`, `no-crash`, the waits. What they show is not judged |

## With the last changes of release 0.4

Added at b2cc592a.

| # | Promise | Source | Check |
|---|---|---|---|
| 114 | A ledger that adds, draws an id and reads its place by key numbers its entries in order. ▲ The steps are recognized in the order of the text, which a loop or a deferred trigger can hide. | sql | + sequences: the odd tills |
| 115 | Expiry is also paused between two slots, outside a publication, before a subscriber's `REFRESH`, and after a restore. ▲ The known issues keep three exceptions. | operations, C | (The server's tests) |
| 116 | 24 and 79 hold though a queue's workers reserve their rows. | D28, sql | + jobs. The order in which jobs are taken is not judged |
| 117 | `cluster wait` succeeds only once the arbiters know of every acknowledged commit, even one that a backup answered. It does not wait for primaries to change cores. | D, operations | `two-disks`; (the simulator) |
| 118 | A busy primary changes cores with no error, and only a brief wait. | architecture | (The tests of `replication`.) The rig's load is too light to cause it |
| 119 | A prepared statement keeps the time zone and `DateStyle` of its preparation. A text that is parsed again goes by the schema, role and settings of then. | sql | (The server's tests); by hand |
| 120 | Every promise holds with over 32 nodes, where questions are paced and a new primary tells its callers. | B, R | All verdicts (`zones --nodes 36`) |

## New in release 0.6

Added at e2a41aa5. The numbers go on from those of [the last verdicts](promise-verdicts.md). Rows 173 and 174 replace 115.

| # | Promise | Source | Check |
|---|---|---|---|
| 172 | Every route of a write applies the same checks and effects, in PostgreSQL's order. | architecture | + constraints, triggers, ledger, copy, savepoints; (`pairs::`) |
| 173 | A table that is or was published expires rows only while its owner's permission stands, and only rows that every slot has acknowledged. ▲ A subscriber that skips a commit or is restored can still lack them. | operations | + expiry with feed, for the rows' fate; (`feed::permission`); by hand |
| 174 | The permission outlasts restarts and failovers. Each listed change ends it, and so do a restore and a promotion. None is given before finalizing. | operations | (The server's tests); by hand |
| 175 | Only the owner deletes from a published table under `shardline.as_expiry`. Those deletes are published as expiry's, and `TRUNCATE` is refused. | operations | (The server's tests); by hand |
| 176 | A consumer that switches publications gets the backlog that both have, or `55000` if the table was rewritten since. | operations | + switches, which changes no filter; (the server's tests) |
| 177 | After a restore or a promotion, a consumer goes on from its position and skips no commit of the new cluster, or gets `22023`. | archive, standby | `--standby` with feed, for a promotion; (the server's tests) |
| 178 | Failovers, moves, splits and restarts leave no gap in the archive, and no replica drops changes while the store takes them. In an outage of the store a node keeps up to 3/8 of its memory limit. | archive | `--restores`, with a store that is well; (the simulator) |
| 179 | S3 credentials in a file are read for each request. | archive | (The tests of `archive`) |
| 180 | At a gap, each node of a standby loads by itself and keeps its old copy. `promote` takes the latest copy that is whole on the nodes that answer. | standby | `--standby --standby-faults`, which makes no gap; (the server's tests) |
| 181 | Beside two good disks, a rehearsal's disk is always noticed once the cluster is finalized. ▲ Beside one, only if that knows of a commit since the snapshot. | operations, P4 | `two-disks` (after-rehearsal); (the simulator) |
| 182 | A good node does not wait for good beside one old disk. Beside two it stays apart. | operations | `old-disk-in-outage`, `two-disks` |
| 183 | `cluster wait` fails while a drained node is the only third machine, and names it. | operations | (The server's tests); by hand |
| 184 | If a new primary is lost before its backup has a record of its epoch, the former replica takes the partition back. ▲ Not if that has restarted or lacks the last records. | architecture | `kill-two`, `storm`, for safety alone; (the simulator) |
| 185 | Old rows are served only in the listed cases that are beyond one backup. ▲ P allows only the loss of the last second. | D | `two-disks`, and the faults of disks |
| 186 | 0.5 is upgraded node by node, while it serves, and earlier releases all at once. | operations | `--next-binary`, the plan `upgrade`; (the tests of upgrades) |
| 187 | A record, loop or cursor whose answer could differ from PostgreSQL's is refused. | sql | (The SQL files); by hand |

Cold rows are off and must not be used, so nothing is promised of them yet.

## With admission, groups, encryption and row security

Added at db206ef5. Row 200 replaces the last sentence of 178, and 192 qualifies the rebuild that the table of faults promises.

| # | Promise | Source | Check |
|---|---|---|---|
| 188 | An overloaded cluster serves at about its capacity, and refuses the rest with 40001. A refused transaction has locked and written nothing. | clients | Safety: (overload). Capacity: (the scale simulator's collapses) |
| 189 | A transaction waits `--max-queue-wait` at most to start, at its node and then at its first row. A wait for a lock is not overload, and blocked transactions keep nobody else out. | clients, architecture, P5 | (The server's tests); by hand |
| 190 | Clients that reconnect together get in, and one that has hung up costs no login. | clients | (overload), for safety; (the collapse `login-storm`) |
| 191 | A gap between a link's writes changes no answer, and an idle link sends at once. | architecture | (delay, slow-machine), for safety; (the collapses `swamped-…`) |
| 192 | A rebuild, move or split reserves its room first, and waits if there is none. It goes on by itself once there is. ▲ P says that redundancy rebuilds itself, without that condition. | operations, P6 | `whole-again`, `no-crash` (with `beside.py filler`); (the server's tests) |
| 193 | While a rebuild waits, reads go on and each commit is synced on two machines. ▲ Once its log has taken a 64th of a node, every write gets 53200, deletes too. | operations, P1 | `saved` (with `beside.py filler`); (the simulator) |
| 194 | A group on a hot row commits each member once, with the row's exact values. Ids and times follow the order of its updates. ▲ A client that draws a number may later find several entries with lower ones. | sql, D17, P2 | + ledger; (overload); (the simulator, from seed 3,500,000,000) |
| 195 | With `--key-file`, in a finalized cluster, no file of the log has a row in the clear. A node that lacks a key refuses to start, and keeps its log. | encryption | (erasure) with `SHARDLINE_KEY_FILE`; (the server's tests) |
| 196 | Once `CHECKPOINT` succeeds, no node's log has a value that was deleted before it began, and each log is under the first key. ▲ A dropped column's values stay until each row is updated. | encryption | (erasure), with no key; (the server's tests) |
| 197 | `CHECKPOINT` loses nothing and repeats nothing, whoever dies during it. It fails with 55000 after 30 s without a whole cluster. ▲ It can turn a result into 08007. | encryption, P1 | All safety verdicts (erasure) |
| 198 | Policies bind every read and write, and a query's conditions never see a hidden row. Grants on columns likewise. ▲ A tenant can lock another's hidden rows, which P6 forbids, unless its column leads the key. | security, P6 | (`routes::`, `pairs::`); by hand |
| 199 | A change of policy holds on every node from its commit, for snapshots too. | security, P2 | (erasure) |
| 200 | An outage of the archive's store leaves no gap, through restarts, failovers, moves and splits, until the backlog reaches `--max-archive-backlog`. | archive | `--restores`, with the store taken away; (the simulator) |
| 201 | Cold rows, which are still off by default, are archived, restored and split like others. | architecture | `--restores` with `SHARDLINE_COLD_ROWS=tiny`; (the simulator) |
| 202 | A table whose expiry is paused loses no row that is loaded afterwards. | operations | (The server's tests); by hand |
| 203 | A node counts a role's or a database's sessions, and refuses one over the limit with 53300. | security | (The server's tests) |
| 204 | Withdrawn in 0.7 with [amendments](amendments.md): blocks that add to a hot row, assign its other columns and then only insert share that row, and no answer changes. | sql, P2 | + doors; (the simulator, from seed 3,750,000,000) |

## With readers that give way, carried blocks and ticketed cuts

Added at 85d82402. Row 206 extends 108, and 211 qualifies 46.

| # | Promise | Source | Check |
|---|---|---|---|
| 205 | A transaction reads its snapshot tables as of one instant, locks none of their rows, and cannot write them by any route. Foreign keys still hold. ▲ Its triggers and policies go by those old rows too. | P2, D, sql | + readers; (`readers::`); by hand |
| 206 | A reader whose statement is running gives way, and its client sees one run of that statement. | D18, sql | + readers; by hand |
| 207 | A table lets go of a file only on an operator's order, and only if no member and no archive has a copy. | operations, P4 | (The simulator) |
| 208 | One planned restart runs at a time, and `--cancel` undoes `--prepare`. | operations | `planned-restart`, for safety; by hand |
| 209 | An index that begins with a split counter has just the entries of its rows, for every reader. | schema, D26 | By hand; (the simulator) |
| 210 | Costly transactions and blocks take turns. One that is refused gets 40001, and has written nothing. | clients | (overload); (the server's tests) |
| 211 | A move carries an open block with its locks, writes and savepoints. ▲ A change of a table aborts the blocks that began after it and keep it waiting. | operations, schema | `--expect-events branch_carried`; by hand |
| 212 | A long scan gives the same answer on a spare thread as on its shard. | architecture | By hand, against PostgreSQL |
| 213 | A backup goes on with the same snapshot after a failover. | operations | By hand; (the server's tests) |
| 214 | A snapshot is of one instant, though commits go on during its cut. | P2, D15 | + reports, `--read-only`, with `--expect-events cut_ticketed` on over 20 nodes |

## With logins' rules, audited outcomes and size limits

Added as release 0.6 closed.

| # | Promise | Source | Check |
|---|---|---|---|
| 215 | With `--hba-file`, the first rule that matches decides a login, and a client that none matches gets 28000. | logins | (The server's tests) |
| 216 | A node does not start with a bad file of rules. At SIGHUP it keeps all the old ones, and no line is ever skipped. | logins | (The server's tests) |
| 217 | A rule can demand a certificate of the clients' authority, with the role's name. One that is expired, revoked or foreign fails, and the cluster's own authority is refused for this. | logins | (The server's tests) |
| 218 | Only an address in `--proxy-protocol` can give a client's address, and it must. That address counts in the rules, the views and the logs. | logins | (The server's tests) |
| 219 | A role that has opted in is locked out on every node after so many wrong passwords, and parallel guesses give no more tries. ▲ A lock ends early if the system partition's primary restarts or moves. | logins | (The server's tests) |
| 220 | A locked role, a missing role and a wrong password get the same refusal, after 100 ms. ▲ An outage, a slow answer or a `+role` rule can show that a role exists. | logins, P6 | (The server's tests) |
| 221 | The peer port admits only a certificate with the nodes' name. | certificates | (The server's tests) |
| 222 | The audit log says how each event ended, and calls nothing committed before it is. ▲ After 08007 or a node's death it does not say. | audit-log | (The server's tests) |
| 223 | Each operator's order is logged with its caller before it is carried out, or is refused. No token is logged. | audit-log | (The server's tests) |
| 224 | A named token has only its own right, and stops working on a node once it is withdrawn and that node has reloaded. | certificates | (The server's tests) |
| 225 | At `shardline.max_size` a database's new rows get 53400. Its reads and deletes go on, and other databases notice nothing. ▲ It can be passed by what is sent in about a second. | size-limit | (The server's tests) |
