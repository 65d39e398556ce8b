# Indexes that stay with their rows

## The problem

Every index was distributed by its first column. One on `created_at` made each of Kestrel's taps a two-phase commit, and bought nothing, since a range of times asks every partition anyway.
The wallet service's index on `(city_id, created_at)` had 14 homes, and one partition took 29 times the median of new bytes. A partial index had an entry for every row.

## Choosing the default

| Option | Why not |
|---|---|
| All local, as in Citus | A lookup by email, or of a parent's children, asks every node |
| All global, as in Spanner without interleaving | The problem above, until the user changes the schema |
| Sample the rows | Most indexes are made on empty tables. And ten customers today would make `customer_id` local for ever |
| **By the schema:** a time, a `boolean`, an enum, or a foreign key to a reference table | It misses a city that is a plain integer or text. That takes `WITH (placement = local)` |

Only the last was built. The wallet service makes its indexes before it calls `create_reference_table`, so the default is looked at again when a statement changes it. A table over 1 MiB is left alone, since the rebuild holds up its writers.

## What the design rests on

- **No new read path.** An index that begins with the distribution column was already read beside its rows, under a range lock in each partition. A local index is that case with another routing column.
- **A split** finds an entry's hash from the row's key, with which every entry that may repeat already ends. So a unique index is not local, even one that includes the distribution column.
- **`FOR UPDATE` without `SKIP LOCKED` still merges the entries at the coordinator.** Beside the rows, `LIMIT 1` would lock a row in every partition, and two workers would deadlock.
- **The catalog** has two new last variants, `IndexKind::Placed` and `Presence::Predicate`. Release 0.3's indexes keep their meaning.

## A wrong guess: proving the predicate when planning

The literals of a simple query become parameters, so the planner sees `state = $1`, and could never prove `state = 'open'`. The prover therefore returns a test, such as `$1 = 'open'`, and the plan has both ways, each behind a guard.
This is done after joins are planned, and only for a scan that has no selective key. So a join does not look rows up through a partial index whose predicate depends on a parameter.

## What it gained

A tap under `production` now waits for 1 sync where it waited for 3, and takes 2.6 messages where it took about 8. That was counted together with the feed's tickets and the new log stream, and not by itself.

## Not built

A scan of a local index sends one piece to each partition, as any scan does. One piece for each shard needs a branch that spans partitions, in the transaction layer.

## Attack

- Generated statements over random indexes, predicates and distributions gave no wrong answer. Nor did a load of write skew, foreign keys and queues through five kills, five backfills, splits from 4 partitions to 32, and a restore.
- Reading found [pages that read a whole index](bugs/a-page-reads-a-whole-index.md), and [an older wrong answer](bugs/two-partial-indexes-vouch-for-each-other.md).
