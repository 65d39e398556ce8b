# A `REVOKE` committed after a `GRANT`, and the role kept the right

Found by a tester of the promises, promises-10 of 0.6.

## How it showed

Both waited for one row, and the revocation came second. The same befell `ALTER ROLE`, `COMMENT`, `DROP OWNED`, `REASSIGN OWNED`, `ALL TABLES IN SCHEMA` and default privileges.

## Cause

A statement's locks came from the difference that it made. To revoke a right that is not yet committed makes none.

## Fix

A statement locks the rows that it sets, whatever they hold. `DROP OWNED` and `REASSIGN OWNED` lock their role. A namespace's contents and default privileges are relied on. See [the one rule](../recording-reads-of-the-schema.md).

## Test

`sql/tests/engine/serial_order.rs`: `a_change_that_would_have_done_nothing_misses_no_other_that_it_comes_after`.

## Cost

Statements that change nothing now wait for an open change of the same row, as in PostgreSQL.
