# A locking cursor returned rows that its transaction had changed

## How it showed

A cursor, a portal with a limit or a loop over `FOR UPDATE` gave a row that had been updated or deleted since its opening. PostgreSQL skips it.

## Cause

All rows were read and locked at the opening, and never looked at again.

## Fix

Such a query gets a second plan, in which each result carries its stored rows and a last filter reads them again (`bind::recheck`). The filter
counts as a call with effects, so it waits for the fetch. A function's cursor is now suspended for it too, even once it is returned to the client.
Under `LIMIT` or `OFFSET` PostgreSQL would give another row instead, so there a changed row is refused with 0A000. [Some forms are left](sql-two-differences-left.md).

Refusing every fetch after a write to the table would have refused the usual loop, which updates its current row.

## Test

`sql/locking_cursors.slt`, and `a_locking_portal_leaves_out_the_rows_that_its_transaction_has_changed` in `tests/sql.rs`.

## Cost

A read for each locked row that is fetched, one after another, apart from those of a portal's first Execute. Whole rows are kept until then.
A locking `SELECT` is planned twice, and a portal with a limit over one is coordinated by its session's node.
Such a cursor cannot move back, as in PostgreSQL.
