# A function that writes ran for rows that `WHERE` rules out

## How it showed

`WHERE is_approved(state) AND send(id)` sent the refused payout too. So did `FROM payouts, LATERAL send(id) WHERE …`, and a
subquery that writes ran behind a false guard or for an empty table. `WHERE claim(id) ORDER BY id LIMIT 1` claimed every row.

## Cause

Conditions that cannot be sent to a partition stayed where they were written, or were moved to the end, whatever came before them.
Subqueries in conditions were always run first.

## Fix

`plan::conditions` puts the conditions with effects last, moves the others below joins, subqueries and projections that have
effects, and tests those that need no row before anything runs. A subquery with effects waits for a row that needs it, unless it
gives an indexed key. A lateral join pulls its left side a row at a time if that has calls. Under `ORDER BY` an indexed column
with a limit, the calls come after the sort.

Where PostgreSQL's count of calls depends on the plan that it picks, ours may still differ: a join's order, or a subquery that gives an
indexed key. A window function reads all its input, so a `LIMIT` over one whose unsorted rows come from a writer is refused.

## Test

`sql/call_order.slt`. The same statements gave wrong answers on the release before.

## Cost

Only plans whose calls have effects change. A condition on a subquery with effects that names no indexed column is now tested at
the coordinator. Not measured.
