# Client connections

All numbers here are from a 32-core machine that was shared, at load averages of 55 to 80. Compare
them only with their neighbours.

## Gathering statements

PostgreSQL runs each statement as it arrives. Here a statement that runs alone costs a round trip to
its rows with locks held, and a conflict must be shown to the client. A transaction that is all there
can go to its home as one job and be retried unseen. So a connection puts statements off until the
client needs an answer, and `BEGIN; …; COMMIT` in one message or pipeline is no different from one call.

The difficulty is the extended protocol, where Parse, Bind and Describe come between the Executes and
must be answered in order. One way is to queue the messages and interpret them twice. We answer them
at once instead, note where each statement's answer belongs in the output, and slip it in later. If a
statement fails, the output is cut there and the names prepared since are undone. Flush is put off in
the same way until the input runs dry, since a Sync is often just behind it.

We did not trust our reading of the protocol. The conversations in `crates/server/tests/protocol` were
recorded from PostgreSQL 15 and are compared message by message.

## Our own codec

The design suggested `pgwire`'s codec. We guessed that it would panic on malformed messages, which
would stop a node; it did not, on 100,000 random ones. We still wrote our own, because its messages own
their strings, while ours are read in place and rows are written straight into the output. We did not
time the two against each other. With pgbench sending Kestrel's `tap` to one node, this crate's own
functions were 6.5% of the node's samples in `perf`, and the kernel was 39%.

## Which catalog a Parse sees

A Parse after a change of schema on another node must see the change, and the sure way costs a
confirmed read. Clients such as node-postgres parse every statement anew, and would pay that each time.
So when a Bind is already waiting behind the Parse, the catalog that a local partition names is used,
unless that partition is taking part in a change. The statement's result types are checked again where
it runs, and an error is reported only from a confirmed catalog.

## Admission

Kestrel, flat out, on 3 nodes for 6 s; each cell has two runs.

| Running at once, a node | 384 clients: tx/s | 6,000 clients: tx/s | 6,000 clients: p99, ms |
|---|---|---|---|
| 64 | 7,009 and 8,060 | 12,952 and 13,305 | 578 and 692 |
| **256** | 14,610 and 17,874 | 19,212 and 21,001 | 489 and 389 |
| No limit | 14,723 and 17,404 | 18,465 and 21,259 | 1,425 and 1,573 |

We expected throughput to collapse without a limit. It did not; what the limit buys is a p99 a third
as long. 64 starves the group commit. Offered 45,000 tx/s, about twice its best, the cluster served
20,480, and two runs at 4,000 straight afterwards had p99s of 82 and 92 ms: the first was no worse.

A plain semaphore would let one dead partition fill every place with requests that wait for it. A cap
for each home would not help either, since a dead node has many partitions and other homes wait for
them too. So a place lapses after 100 to 200 ms, whatever its transaction is waiting for.

## What one client can do to a node

The fuzzers found no crash in 30,000 rounds each. A probe that timed `SHOW` on a second connection,
while the first sent something big, found what they could not:

| Statement | Before | After |
|---|---|---|
| `WHERE id IN (100,000 keys)` | silent for 11 s, 3.7 GB | 1.1 s, 96 MB: each partition gets only its own keys |
| The same with 3 million | the node ran out of memory | refused in 0.2 s |
| `ORDER BY` 20,000 expressions | no answer in 14 s | refused |
| 70,000 columns | a malformed message | refused |
| `COPY` of 500,000 rows | 40001 in three runs of seven | a block's commit had a first try's patience, and cannot retry |
| `pgbench -i -s 20` on 4 nodes | failed 8 times of 8, by a false failover | passed 5 times of 6: each partition's share commits in its own turn |

A second probe timed whole statements, in a debug build on a busy machine, and gave up after 6 s:

| Statement | Before | After |
|---|---|---|
| 50,000 `OR`s | 3.8 s | 1.1 s, and so now refused |
| `(id, v) IN` 10,000 pairs | 1.9 s | 0.27 s |
| `CASE` of 20,000 branches | 1.4 s | 0.34 s |
| 900 `EXISTS` | 3.5 s | 0.04 s: each one that became a join had planned all the earlier ones again |
| `WITH` of 20,000 queries | over 6 s | refused |
| `~ '(a{1,100}){1,100}b'` on 1 MB; counting `a*b\|a` in 200 kB | over 6 s | refused in 0.04 s |
| `LIKE` with a pattern of 100 kB; `log` to a base of 1 + 1e-16000 | over 6 s | refused in 0.06 s |
| `ltrim`, `translate` and `&&` with big sets | over 6 s | 0.05 s |
| `factorial(32177)` | 1.5 s | 0.03 s |

We guessed that the `OR`s were quadratic in the planner. A profile showed decoding instead: the cache
kept nothing above 64 KiB, so every partition decoded the same piece of the plan again. We had also
believed that a regular expression engine without backtracking could not stall, but it is linear only
for a given pattern and a single match.

None of this bounded the sum of many calls, or one linear call on a string near the limit. That took
[another design](costly-statements.md).

## Rights

Letting any role own tables brings owners, grant chains and default privileges, none of which a payment
gate needs. With only superusers changing the schema, a definer's rights are one flag on the job. The
binder lists what each statement needs, and that is checked as the statement starts, so cached plans
serve every role and the superuser's path pays one branch.
