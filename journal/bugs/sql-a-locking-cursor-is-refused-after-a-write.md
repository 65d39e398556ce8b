# A locking cursor was refused after it updated its own row, and a pipelined loop gave a changed row

## How it showed

Since [locked rows are read again](sql-a-locking-cursor-returns-changed-rows.md), some cursors over `FOR UPDATE` failed that PostgreSQL and 0.2 serve. No release had this.

- After any write to its table, even to the current row, a fetch got 0A000 if a volatile function that reads was in the `WHERE` or the `ORDER BY`,
  or if such a function or `nextval` stood beside a subquery or a stable function.
- Even a cursor that calls nothing got 42501 after `SET ROLE`, and 0A000 after a change of time zone or `search_path`.

Besides, a `CALL` or `DO` in a pipeline outside a block read ten rows ahead, and so returned rows that PostgreSQL leaves out.

## Cause

- A plan whose calls cannot wait for each fetch was run ahead whole, with its recheck. So its table counted as read ahead.
- To go on, a client's cursor had its query planned and its rights checked again, though only the recheck was left.
- The loop asked whether its call was alone, and not whether PostgreSQL would let it commit.

## Fix

Such a plan is cut just below the recheck (`cut_at_recheck`). The rest runs ahead as it would without the clause, and the recheck needs no query to go on.
A script knows how many of its first statements are outside a block.

## Test

The last two parts of `sql/locking_cursors.slt`, and the last of `protocol/suspended.txt`.

## Cost

None found. A query whose calls change rows is not cut so, since they must come between the rechecks.
If its other calls wait for their fetches, a client's cursor still needs its rights and settings to go on.
