# Small differences in portals, cursors and `LOCK`

## How they showed, and their causes

Each was found by comparing with PostgreSQL 15.

- **`LOCK` was accepted outside a block**, where its lock ended at once. An application that had forgotten `BEGIN` was not told.
- **A function could open a cursor under the name of an earlier statement's**, which it silently replaced. A job did not know those names.
- **A Bind behind a failed Execute made its portal**, which could be run in the failed block. Only its answer was taken back.
- **Tags.** A finished portal said `SELECT 0` whatever its statement, and a `FETCH` with a row limit counted all its rows at each Execute.
- **A lone `DECLARE ... WITH HOLD` was taken for part of a pipeline if its Sync came in a later packet**, and so was sometimes refused.
  That came of [the fix for pipelines](clients-a-held-cursor-in-a-pipeline-runs-early.md), which looked only at what had arrived.

## Fix

`LOCK` gets `25P01`, unless it is in a block, a function or a message of several statements. A connection lends its cursors to the job, and
`OPEN` gives `42P03`. A failed statement closes the portals that were bound after it. A prepared statement keeps its tag.
A declaration outside a block waits for the next message.

## Test

`protocol/leftovers.txt`, recorded from PostgreSQL. Each of its parts failed without its fix.

## Cost

None measured. A client that sent a lone `LOCK` now gets the error that PostgreSQL gives.

## Open

These are in `tests/known-issues/cases`, in `session-differences.sql`.

- **A whole transaction that runs on another node** cannot see the names of held cursors, so it gets no `42P03`. Its own cursor ends with it,
  and the held one is untouched. Running it on the session's node would cost every write beside a held cursor its single round trip.
- **A `FOR` loop over a bound cursor** checks that its name is free, but does not take it. So a function that calls itself in such a loop gets no `42P03`, as in PostgreSQL 16.
- **A table can be changed, emptied or dropped under a `FOR` loop or a portal**, though [no longer under a cursor](sql-a-cursor-misses-changes-to-its-tables.md). PostgreSQL gives `55006`, since it would go on to read the table.
  Here the rows have been read already and stay right, so that error would only fail migrations that work.
- **Execute of the unnamed portal after a simple query has failed** gets `34000`, since that query has closed it. PostgreSQL leaves the query's own dead portal
  under that name, and gives `25P02` or `55000`. Both refuse it and leave the block failed, so this has no case.
- **A deferred trigger's notice follows the last tag of a simple query**, since a commit's notices are written after all the answers. PostgreSQL commits before it sends that tag.
  Both send the notice before `ReadyForQuery`. Its case is `a-deferred-notice-follows-the-tag.py`.
- **`VACUUM` is accepted in a block, or beside other statements.** PostgreSQL gives `25001`, since its own must commit as it goes. Here it does nothing, so that error would only fail scripts that work.
  That check was tried, and undone for this reason.
- **`AND CHAIN` after a failed block keeps `READ ONLY`.** PostgreSQL 15 has forgotten the modes of `BEGIN` by then, though it documents that they are kept.
  To copy that would let a transaction write whose client had asked for one that cannot.
  It was tried and undone: an `INSERT` then committed in the chain of a `BEGIN READ ONLY`. Nor did it match, since PostgreSQL does keep the modes of a block that was itself chained.
- **Any change but [a rename](clients-a-rename-is-refused-for-deferred-events.md) of a table that has deferred events gets `55006`**, since an event holds a row in the table's layout. PostgreSQL allows a few more:
  a rename of an enum's label, a detached partition, and drops that cascade to it. `SET CONSTRAINTS ALL IMMEDIATE` before the change avoids it.
