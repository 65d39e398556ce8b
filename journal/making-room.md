# Making room in the SQL engine

## The problem

At release 0.3, `sql` was 61,000 lines, 41% of the code. It was the longest unit to compile, and could not start
before `transaction`. `execute/` was 48 flat files. `Run`, the state of one job, had 51 fields, and any of those files
could change any of them. The payment's path is to be rebuilt on this code.

## The graph

We listed every name that one module of `sql` imported from another. There were three layers, with few edges upward:

```text
parse  <-  access, catalog, plan, bind, cache  <-  execute, ddl, session, feed, expiry, engine
              \________ system and plpgsql were in both ________/
```

| Upward edge | How it was cut |
|---|---|
| The planner evaluates constants with the executor's `Frame` | `plan::Evaluator` has the variables. `Frame` wraps it, and adds what operators need. Moving `Frame` whole would have brought `Abort` along, through the rows of `WITH`. |
| Plans name `Builtin`, whose `call` took a `Run` | The enum and the signatures went down. The call is a function in `sql`. |
| System tables held a `fn(&Run)` | They hold an enum, `Live`, which `sql` matches exhaustively. Their order, which plans rely on, is unchanged. |
| Footprints need compiled functions | PL/pgSQL's parser and compiler went down. Its interpreter stayed. |
| Names depend on a session's settings | `settings` went down. |
| `pg_catalog` printed hints that `ddl` defined | `catalog/hint.rs` |
| Encoding, error macros, `Tag`, `LockMode`, `Severity` | Each moved down to a crate that all its users depend on. |
| The planner used `transaction` for `Mode`, `Catalog` and `SchemaLocks` | `Mode` is in `store`. The planner takes the catalog's rows, and returns a list of locks. |

| Lines of Rust in `src` | 0.3 | `dd818f6d`, with other changes |
|---|---|---|
| `parse` | | 1,600 |
| `planner` | | 30,300 |
| `sql` | 61,300 | 31,000 |

Two more cuts were considered, and not built:

- **`catalog` below `planner`.** The schema uses `Expr`, `Op` and the system's names. That crate would come before the planner, not beside it.
- **`ddl` (8,900 lines) or `session` (3,000) apart from `execute` (12,400).** Functions run DDL, and DDL runs queries. Sessions hold suspended
  cursors, and jobs use sessions. Parting them takes callbacks, and again gives a chain.

## Compile times

`cargo build --release --timings -p shardline`, with 16 codegen units and all our crates rebuilt. Each is **one run, on 32 cores
with a load average of 55 to 170**. `value`, which hardly changed, took 16 to 49 s, so differences under a factor of three prove nothing.
Times are in seconds, with the front end's part in brackets.

| | `value` | `transaction` | `planner` | `sql` | The binary |
|---|---|---|---|---|---|
| `ec1784c6`: only `parse` apart | 21 (15) | 27 (16) | | 102 (66) | 108 |
| `87462a72`: `planner` after `transaction` | 16 (11) | 27 (16) | 43 (29) | 72 (30) | 266 |
| `abed6986`: beside it | 34 (20) | 49 (28) | 75 (53) | 73 (42) | 196 |
| `5d226f65`: the same crates | 49 (28) | 62 (52) | 70 (53) | 58 (26) | 133 |

So no gain in a whole build has been shown. The order does not depend on load: in the last two runs, `planner` started 19 and 43 s
before the end of `transaction`'s front end, for which all of `sql` used to wait. An edit to `transaction` or to the executor
no longer recompiles the planner. But the front ends of `planner` and `sql` still run in turn.

We had guessed that `sql` was what held up a build. In every run the binary, with its link-time optimisation, took longer. And in a
clean build `planner` waited 101 s for its dependencies, which include PostgreSQL's parser in C, by when `transaction` had finished.

## `Run`

It has 18 fields: six that never change, a scratch buffer, and eleven types whose fields are private to their modules.
It went from 1,144 bytes at `87462a72` to 832.

The plan was one lazily made box for each rare feature. Two got one:

- **Cursors:** six fields behind one pointer.
- **Deferred events,** with what an open transaction has used. They are in an `Rc`, which savepoints share until it changes.

The queue of triggers and the draws from sequences stay inline. Empty collections allocate nothing, and a box would cost an allocation
to each payment that has a trigger or a serial column.

The methods were not parted: 49 files have an `impl Run`. Most need the transaction, the schema and the operators together,
so as methods of a feature's type they would take a `Run` anyway.

## What it costs a payment

`shardline-bill --profiles DIR tap pay`, in release builds. Each pair differs only by the change named.

| | Instructions, tap | Three shards | Allocations | Bytes allocated, three shards |
|---|---|---|---|---|
| Before `planner` was a crate | 117,671 | 243,835 | 54.6; 150 | 59,803 |
| After | 117,742 | 244,024 | 54.5; 150 | 59,812 |
| Before `Run` was parted | 118,143 | 245,550 | 55.5; 153 | 60,490 |
| After, with the plan caches moved | 118,048 | 245,317 | 55.5; 153 | 59,533 |

Each changes the instructions by under 0.1%. The 51 fields were a burden to readers, and hardly to payments.

## Attempts, branches and a node's state

| | Fields before | After | Bytes before | After |
|---|--:|--:|--:|--:|
| `Attempt` | 51 | 15 | 680 | 320 |
| `Branch` | 37 | 18 | 696 | 600 |
| `State` | 35 | 18 | 4,576 | 4,600 |

Each feature has a type in its own folder. Those that a plain payment does not use share one box, `Rare`, which `make_rare()` allocates and `rare()` only looks into. A box for each would have left a field for each.
The price is one allocation for a block, a speculative attempt, or a job that draws from a sequence or needs command ids. The catalog's rare state has two boxes of its own, since savepoints copy a draft.

What decides how long a move waits looked rare, but every job notes its role's rights, so that stays inline. A catalog's transfers stay beside its cache, since loading one borrows both.

`coordinator/attempt.rs` is now the attempt and its end (`attempt`), sending work (`participants`), taking answers (`answers`), yielding to moves (`moves`), and `gateway/handoff`.
