# Cold rows

A ledger grows for ever, and release 0.5 keeps all of it in memory twice. [Immutable files](cold-files.md) now lie beneath each
space's tree. This entry is about the other half: how locks, scans and snapshots stay right while rows move to those files and back.

It is **off by default**, behind the hidden `--cold-rows real|tiny`, and needs cluster version 6. [What comes next](#what-comes-next) says why.

## The interfaces

| Where | What |
|---|---|
| [`store::View`](../crates/store/src/layers.rs) | One space: its tree, tombstones, a frozen pair of those, and runs, oldest first. `Rows::view` gives it, and a clone is pinned |
| `View::get`, `Rows::get` | Memory alone. `None` means "absent" only for a key that is *resident* |
| `View::probe` | `Row`, `Absent` or `InFiles(runs)`, by the files' key ranges. `Replication::may_be_in_files` then asks the filters |
| `Rows::tree` | For spaces that are never cold. It panics on any other, so that nothing can leave out a row unseen |
| `Change::Layers`, `LayerChange` | `BeginFlush`, `BeginMerge`, `Finish` and `Cancel`. An `Image` also has `AddRun` and `AddTombstone`, and gives the same layers and open jobs |
| [`RowHandle`](../crates/transaction/src/txn/handle.rs) | A locked row that is resident. `try_lock_row` declines if a file may have the key, and `lock_row` reads it |
| [`RowCursor`](../crates/transaction/src/txn/cursor.rs) | A range, fixed when it is opened: `next_batch`, `backward_if`, `look_up`, `collect`. A range that meets no cold layer is one batch, and needs no worker |
| `Glance`, `nth_key` | Hints. They show no cold key |
| [`cold/`](../crates/transaction/src/cold/mod.rs) | `warm` brings a row in, `keep` holds locked rows back, `jobs` runs flushes and merges, and `policy` chooses flushes |
| `Abort::Unreadable`, `TooManyColdRows` | 58030 and 53200. Neither is retried. [`FileAway`](lost-files.md#a-holder-that-is-away) is |

## The rule

**A row that has been read under a lock is in memory until that lock goes.** So commits, escrow, loans, shares and the feed did not change.
The other choice was to let each of those wait for a file. But a commit is one record made in one turn, and a prepared addition
must find its row on a new primary.

A model of one space found eleven rules that this needs. Building it found the last six below. Each mutant is in `rules.toml`, and is caught by a directed test or within 15 seeds.

| Rule | Mutant |
|---|---|
| A job that locks a key waits until it is resident | `cold-lock-warms` |
| A flush keeps the locked rows, those of restored locks among them | `cold-keeps-locked`, `cold-after-failover` |
| A warm is logged | None: a primary has no way to change its rows without the log |
| A warm is dropped if the row is in memory by now, or the runs have changed | `cold-warm-once`, `cold-warm-same-runs` |
| A paused pin gets the warms, and no flush ends while one is paused | `cold-warm-pins`, `cold-flush-awaits-pins` |
| A delete leaves a tombstone, and taking a put back leaves none | `cold-tombstone`, `cold-undo` |
| A tombstone is dropped only if no older run can have its key | `cold-merge-tombstones` |
| A job's inputs must still be there | None: three layers check it. `store/tests/layers.rs` applies stale `Finish` records |
| A flush keeps the rows under a range lock too | `cold-keeps-ranges` |
| It keeps those that were read speculatively | `cold-keeps-speculative` |
| It keeps no frozen row that has since been changed | `cold-keeps-current` |
| A key stops being known as absent once a flush has written it | `cold-absent-forgotten` |
| A last agent is not sent a range that meets a cold layer | `cold-read-set` |
| A statement sees the cold rows that it has itself overwritten | `cold-rewind` |

## Decisions

- **A put leaves tombstones alone.** The tree hides them. So a put costs what it did, and its undo needs no tombstone back.
- **A delete goes by key ranges, and not by filters.** A replica may lack a filter, and both must make the same tombstones.
- **A canceled flush stays frozen,** and the next takes that layer as it is. Merging it back would take a turn as long as the tree.
- **Rows under ranges are kept.** The model had no range locks. A key that is read under its reader's own range has no entry in the lock table,
  and a last agent may add to it later. Waiting for such locks would let an idle transaction stop all flushes. A copy in the handle, or a check when it is
  read, would not cover the last agent. So they are warmed, 256 KiB a turn, and a tree that one range covers is not flushed at all.
- **Absence is remembered, and not logged.** About one new key in a hundred passes a filter. Without that memory, each later lock of it would read the block
  again, and its read set would be refused. A tombstone would do too, but costs a record.
- **`Txn::lock` warms nothing.** Its callers that then read a row either refuse a key that is not resident, or fall back to a path that warms it.
- **The largest trees are flushed, once all take a quarter of the room.** The first plan counted reads and inserts for each space, which would cost every
  payment. It is not known to be needed: history is soon the largest. No workload with a large hot table has been tried.
- **A wrong guess: that the lock table's limits would bound warms.** One read through an index, in a transaction that had locks, took a node with a limit
  of 256 MiB to 465 MB. A branch may now warm only as much as there is room left.

## Splits

The first plan rewrote each run into two, and sent the child its files. That needs files that change partitions, with jobs, holds for the archive and
pruning to match. Instead the cold rows go the way that the others do: they are read, sorted by their hash and logged, and the shadows and the child flush by the usual policy.
No format or message is new. The price is that the parent's history goes through both logs and the archive once more, uncompressed, and that any fault begins the split again.

| Rule | Why | Mutant |
|---|---|---|
| Each piece is read from the rows as they then are, after the tail so far | A pinned view and a whole copy's tail would stay in memory for many minutes | `cold-split-pieces` |
| The child's flushes ignore the split's lock | It has no readers, and the lock would keep every row | |
| The commit forgets which keys were absent | The shadow may have flushed a key that the parent had only in its tree | `cold-split-absent` |
| It breaks the pins that are still paused | A pin swaps only as it is read, so it would take later warms into the old layers | `cold-split-pins` |
| A copy pauses 40 ms at each step while its half outruns the flushes | A longer wait could come under the parent's lock | |

Files count for an eighth of their size towards `--split-size`, so by default a partition splits at 16 GiB of them.

## What was measured

One node with `--memory-limit 256MiB` and 2 cores, on an overloaded host, once. The rows are 2 kB and compress 30 times, so this says nothing of disks.

| | |
|---|---|
| Loading 1.3 million rows, 2.7 GB, with an index | 33 s, none refused, at most 165 MB resident |
| Summing them | 4.6 s |
| A duplicate key, and the last two keys backwards | 4.5 ms each |
| Serving again after `kill -9` | 1.2 s |

`make count`, with the flag off. Other changes landed between these builds, and a total moves by some hundreds from run to run.

| Instructions | `tap` | `pay` | `tap:production` | `pay:production` |
|---|--:|--:|--:|--:|
| Release 0.5, as documented | 47,000 | 91,000 | 69,000 | 137,000 |
| With cursors, the `locks` crate, layers and [`RowPlan`](one-description-of-a-write.md) | 48,116 | 92,802 | 70,132 | 138,772 |
| With warms and flushes too | 48,514 | 93,179 | 70,536 | 138,623 |

The last step is within the 1% that cold rows may cost. **The whole is 1 to 3% above 0.5, and how much of that is due to cold rows was not isolated.**
Build 0.5 with the same compiler to find out. `Keys::remove`, `Slab::occupy` and `Holders::remove_only` are not inlined across the new crate's edge.
Nothing was measured with the flag on and data that fits, nor any rate or p99 of payments.

## Tests

```sh
simulator run --first 1600000000000          # add any other kind of seed
cargo test -p shardline-transaction cold::   # orders of events that seeds seldom reach
cargo test --test sql_files with_cold_rows
cargo test --test cluster cold_rows::
```

`SHARDLINE_COLD_ROWS=tiny` runs the black-box checker on cold rows, also with `--restores` and `--standby`. CI has one such run, and one of the random comparison with PostgreSQL. The scale simulator has not been run on them.

## What comes next

[The files' own list](cold-files.md#what-is-left) has keys and full disks. [The archive](files-in-the-archive.md) has its own. In order of need:

| Part | Today | Next |
|---|---|---|
| Many rows by key | One read of a file at a time, and each is logged as a warm. 200,000 rows through an index took over 40 s | `Work::Get` takes many keys: warm a job's accesses together. Let a shared lock keep its row in the handle, unlogged |
| Room for statements | After that read, and after a restart, a sum of 20,000 such rows through the index got 53200 while it held 2 to 6 MiB | Not looked into. Such a read should be run on a snapshot |
| Expiry | Right, but each sweep reads every file | Sweep files daily, and skip those whose earliest time is not due |
| Scans under `LIMIT` | `nth_key` counts no cold key, so they lock further than they need, up to the whole range | Make it asynchronous, and read one piece |
| Long scans | A piece is asked for only when the last is used up, and `look_up` reads one key at a time | Read ahead |
| Policy | Each shard goes by its own primaries. A backup's node that is short causes no flush | Flush for it. Add `WITH (cold_rows = off)` |
| Sizes | `shardline_tables` shows memory alone, and its count of rows is an estimate once some are cold. `pg_relation_size` adds the files | Show both, and bytes with one copy |
| Erasure | A deleted row stays in its file until a merge happens to reach it | Have `CHECKPOINT` flush and merge all of a space |
| Rewrites | `ALTER TABLE` and `UPDATE` of a whole table must fit in memory. Online index builds need not | |
