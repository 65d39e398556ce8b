# Some calls ran more often, or in another order, than in PostgreSQL

## How it showed

`id IN (SELECT 1 WHERE send(9))` sent though the table was empty. `SET b = nextval(s), a = nextval(s)` went in the order written.
`SELECT pay(5) … ORDER BY pay(5)` paid twice. `currval` ran ahead of a cursor that a function had opened. `a / b > 5 AND b <> 0`
divided by zero, which a handler could catch.

## Cause

A subquery that gives a key always ran first. Assignments and conditions kept their written order. Two equal literals became
different parameters. Only the client's cursors kept their draws.

## Fix

An `IN` whose key is known without it waits for a row. Assignments go by column, and conditions of one operator come first.
Literals stay if a call is repeated in `ORDER BY`. All cursors keep their draws.

## Test

`sql/timing.slt` and `sql/event_order.slt`.

## Cost

A statement that repeats a call in `ORDER BY` shares no plan with its like.
