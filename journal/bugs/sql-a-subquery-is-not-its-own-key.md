# A subquery that was written again was not its own key

## How it showed

`SELECT (SELECT name FROM zones z WHERE z.id = zone), count(*) FROM rides GROUP BY (SELECT name …)` gave 42803, as did such a twin in `HAVING`, `ORDER BY` or another column.
Under `DISTINCT` it gave 42P10. A volatile one that was selected and sorted by ran twice.

## Cause

Each subquery has variables of its own, so no two were equal.

## Fix

A query that groups or sorts compares its subqueries with their variables renumbered, and uses the first of two equal ones for both. For a volatile one it does so only if the later is a whole key.

## Test

`sql/subqueries_as_keys.slt` and `sql/volatile_keys.slt`.

## Cost

Such a query's subqueries are copied once as they are bound. One that sorts first by a subquery keeps its literals, and so shares no plan with its like.

## Later

A volatile subquery that was selected twice, and grouped by once, still gave 42803. It [now runs again for each group](sql-equal-terms-and-the-order-of-calls.md).
