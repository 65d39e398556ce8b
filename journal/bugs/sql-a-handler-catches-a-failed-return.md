# A handler caught the cast of a function's result, and `RAISE` read too early

## How it showed

A function that returns a domain or a `smallint` wrote, and returned a value that does not fit. Its own `WHEN OTHERS` caught that,
undid the write and returned normally. PostgreSQL fails the call. Also, in `EXECUTE … USING pay(), balance()` and in `RAISE`, the stable
call missed the write before it, and `FOUND` was stale after `INTO STRICT` had failed, as was `ROW_COUNT` after `LOCK`.

## Cause

The cast was part of the `RETURN` statement. The arguments were one query, with one snapshot.

## Fix

A failed cast leaves all blocks as a `RETURN` does, and is raised after them. Each argument is a query of its own. `FOUND` is set first.

## Test

`sql/returns.slt`.

## Cost

One plan for each argument. Not measured.
