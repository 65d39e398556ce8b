# Running real applications

**The problem.** Features had been chosen by reading what applications ask for, and none had been run. Of the first
seventeen that were, nine passed. Six stopped at small things:

| Application | What stopped it | What was built |
|---|---|---|
| ActiveRecord | `DEFAULT FALSE` was printed as written, so the schema dump silently lost it | Words are printed in PostgreSQL's case |
| River | A unique index that calls a function; `RETURNING xmax != 0` | Inlining, below; one more column from an upsert |
| Hibernate | `CREATE CAST` for each enum; `_pg_expandarray` in `FROM` | Such casts; a real row type in place of a special case |
| Graphile Worker | `ENABLE ROW LEVEL SECURITY` with no policy | The flag, which shuts out all but the owner |
| pg-boss | Partitioned tables; then `autovacuum_naptime` | The setting, with `autovacuum = off` |
| Knex | `jsonb_path_query_first` | `jsonpath` |
| PGMQ, added later | A grant to `pg_monitor`; `RETURN QUERY EXECUTE` of a composite type | Both |

One of hordak's own tests fails on PostgreSQL too, and Procrastinate timed out once, seemingly by waiting for its 5 s poll. So each program now also runs on PostgreSQL, with `ON_POSTGRESQL=1`.
Within half an hour of the suite's passing, it caught an unrelated change that had broken Graphile Worker.

**A function in an index.** Index entries are worked out on the row's shard, where nothing may wait.

- Run the function at the coordinator, as checks do: every write to such a table would lose its single round trip.
- Put the function's body in place of the call. This was chosen. The index keeps the bound body, so the function may not
  be replaced under it. An index that enforces nothing and cannot be inlined is accepted as unused.

The first version inlined only bodies that were immutable themselves. But people write such functions to declare a stable
expression immutable, so the declaration is now believed, as in PostgreSQL.

**Users' aggregates** are a fold over `array_agg`. That gave `DISTINCT`, `ORDER BY`, `FILTER` and windows for nothing. It costs
a group's arguments in memory, and a running window is quadratic. An accumulator that could wait would have slowed every other.

**Exclusion constraints** are a query after the write, whose shared locks keep out a rival. An interval tree would read fewer
rows, but the usual constraint starts with `room WITH =`, which an ordinary index already serves.

**Django's own tests** found what no application here did: a migration of several hundred statements in one transaction kept a
whole schema for each, and stalled its node into a failover. [A row for each object](concurrent-ddl.md) ended that. Their other failures
were collations, refused features, unordered rows, and one test that expects a missing row not to be locked.
