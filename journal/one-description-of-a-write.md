# One description of a write

## The problem

At `1e39bdb9`, ten routes built a write, and an insert's effects were listed four times: in the general write, the compiled insert, the
deferred insert and the scattered one. Ten predicates chose among the routes, each by a list of the features that forbade its route. So a
feature that a list forgot was a bug, and 35 bug pages were of that kind. Cold rows, hot rows and row security were each about to add a rule
to every route.

A review found two places where the copies disagreed.

- An upsert that would move a row out of its partition got `23514` with one row, and `0A000` with two. Only the general upsert had the rule.
- An upsert failed on the index expression of a proposed row that it never stored.

## The tests came first

`SHARDLINE_GENERAL_WRITES=1` keeps a debug build from compiling or deferring any write. It only costs speed, so it is for tests. `sql_files`,
`routes::` and `pairs::` now run both ways. All 113 files passed with it at once, in 18 s on four threads.

`pairs::` has 45 features and 54 writes. Each write is sent in up to six forms, and has rows of its own, so a table is filled only once. A table for each
pair of features would be nearly a thousand tables. A greedy cover with ten features to a table takes 39, besides the 45 with one feature. That is about
36,000 statements for each of three clusters. Errors must have the same SQLSTATE, which the random comparison does not demand of writes.

On 0.5 it found both bugs of the review, and three more differences in which error a row gets if it breaks two rules. It found no wrong row.

| Both broken | 0.5 | PostgreSQL |
|---|---|---|
| A check, and an index's expression | `22012` | `23514` |
| In an update, `NOT NULL` and the partition's bound | `23502` | `23514` |
| A foreign key and an exclusion constraint | `23503` | `23P01` |

Each was then a change in the order of one list. To see that both tools work, the fast insert was made to skip its index entries. The
table with a global index then differed, and with the switch on it did not.

The first version of the test was weaker than it looked. A table without a primary key could not be referred to, and with an exclusion constraint
one function could not be created. Either made a whole setup fail on both servers, so the answers agreed. Now each table must have a quarter of its statements touch rows.

In a cluster of two nodes of 0.5 and one of this release, the tables with several features showed only those five differences.

It does not compare the change feed's events. A publication is there only so that its code runs. `feed::` checks the events.

## The design

[The architecture](../docs/internals/writes.md) describes it. These were the choices. Only the chosen options were built.

**One plan for each table, and not for each statement.** The review proposed `RowPlan::new(&Write, &Relation, WriteMode)`. But the general write
cannot go by a statement's assignments. An update also alters the columns that an index build has yet to fill, or that an old release worked out
otherwise, and an upsert's batch mixes inserts with updates. So each effect names the columns that call for it. The planner tests those against what is
assigned, and the executor against what differs. Whether the session is a replica's or a sweep's is tested as the effects run, since sessions share the plan.

**A fast insert only says yes.** The compiled insert had nine instructions of its own, so that it could wait at any lock and raise each error. Now it
takes all its locks first, without waiting, and writes only if every edit will succeed. Otherwise the general write starts again from the same row. That
made the local, deferred and scattered inserts one function, with no waits and no errors of its own. An insert that must wait, or that fails, now costs a general write.
Escrow already had this rule.

**The general write goes effect by effect,** where it went row by row. Each effect is then one arm of one `match`. The failures are sorted by row
afterwards, so that the first bad row is still the one reported.

**Four lists, and not one enum.** Columns and checks need only values, and are compiled to instructions. With one enum, each of those places would have had
to name eleven effects that it has nothing to do with.

A wrong guess: the executor was first given the plan that its statement began with. But a function in the statement may change the parent table, so
`apply_effects` looks the plan up when it runs. The fast insert steps aside if the schema has changed.

## What it cost

`make count`, with and without this change, on the same base:

| | A tap | Three shards | A tap, `production` | Three shards, `production` |
|---|--:|--:|--:|--:|
| Instructions before | 48,295 | 91,988 | 70,256 | 139,134 |
| Instructions after | 48,116 | 92,802 | 70,132 | 138,772 |
| Allocations before | 13.3 | 31.2 | 19.3 | 49.3 |
| Allocations after | 13.3 | 31.2 | 19.3 | 47.3 |

Messages, bytes sent, bytes logged, hops and syncs are the same. No ceiling changed. Bulk writes were not measured. They copy each encoded row once more than before.

| The review's count | Before | After | Its goal |
|---|--:|--:|--:|
| Lists of an insert's effects | 4 | 1 | 1 |
| Files in `sql` that call `put`, `delete` or `claim_row` | 6 | 4 | 1 |
| Calls of `check_row`, `publish_put` and `put_event` | 12 | 8 | 3 |
| Files with an `impl Run` | 61 | 63 | 61 |
| Lines in `planner` and `sql` | | 650 more | 500 fewer |

The guess of 500 lines saved was wrong. The copies were short because each ignored most features. Their replacement names every effect in ten
`match`es and every field in seven patterns, and that is what stops the build.

## What is left

- Effects are applied in three places: `apply_effects`, and the two shortcuts. Each runs the same list.
- Of the four files that write rows, `access.rs` and `edits.rs` serve the two forms in which edits travel. The index build writes its hidden columns by itself.
- The update in place and the upsert are still each written twice, compiled and not. They share their checks and effects, but not the order of their locks.
- An upsert works out the expressions of all its arbiters before it searches any. PostgreSQL stops at the first that has a conflict.

## The review's counts at the end of 0.6

| Count | At `1e39bdb9` | Now | Its goal |
|---|--:|--:|--:|
| Lines in `crates/*/src` | 215,724 | 247,016 | About 235,000 |
| Uses of `RELEASE_0_3`, `_4` and `_5` | 90 | 9 | 10 |
| Files in `sql` that call `put`, `delete` or `claim_row` | 6 | 4 | 1 |
| Calls of `check_row`, `publish_put` and `put_event` | 12 | 8 | 3 |
| Results that are a whole `Tree` | 8 | 0 | 0 |
| Uses of `is_shadow()` in `transaction` | 14 | 13 | 3 |
| Files outside `txn/` with an `impl Txn` | 44 | 57 | No more |
| Files with an `impl Run` | 61 | 68 | No more |
| Lines of the README and `docs` that link to `journal/bugs` | 103 | 0 | 0 |
| Lines there of over 240 characters | 129 | 15 | 0 |

Each is a `grep` or a `wc`. Three goals of ten were met. The code grew by 12,000 lines more than planned, and new features still added methods to `Txn` and `Run`.
The review also counted 73 of 235 imports in `transaction` that point upward. That was not counted again.

## One wire client where there were four: not done

The review hoped to save 300 lines. Read side by side, the four have little in common.

| File | Lines | What it is |
|---|--:|---|
| `client/src/wire.rs` | 195 | The asynchronous client, with TLS and logins |
| `bench/src/link.rs` | 137 | No client of its own. It sends a workload's statements through that `Wire` |
| `bill/src/client.rs` | 210 | Polled by the thread that also runs the cluster, between its rounds, and allocates nothing once it is warm. About 25 lines read and write the socket |
| `checker/src/wire.rs` | 272 | Blocking, and apart on purpose, so that it judges the database with other code than the database's tools use |

All four leave the encoding of what they send to `postgres-protocol`. Putting the bill on `Wire` would save about those 25 lines, and add Tokio's polling to every count. So nothing was merged.

## The demo's build

The review timed `cargo build --release` at 287 s, of which 139 went to the last crate and its link-time optimisation. `make demo` now has a profile without that, or debug information, and with 64 units of code for each crate.
The checker and the bug cases stay on `release`. CI needs that build for `make test-count`, so a second profile would only add to its time.

The demo's build took 230 s and 37 CPU-minutes, once, on a host whose load was 40 to 85. So the aim of two minutes on a quiet one is not shown.
