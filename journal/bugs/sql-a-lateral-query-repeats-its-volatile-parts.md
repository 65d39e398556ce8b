# A lateral query repeated the volatile parts that take nothing from its rows

## How it showed

Within a lateral query, a correlated subquery or a recursive term, `(SELECT random())` ran for each outer row. So did a call in `FROM` with constant arguments, even one that writes.
PostgreSQL runs both once.

## Cause

The whole inner query is run anew for each row, and its subqueries with it.

## Fix

`plan/repeats.rs` keeps the value of each such part, from the first row that needs it until the outer operator ends. A frame now shares such values with its forks.
A part that names any outer row is not kept.

At first a cursor that writes was then refused beside a kept call in `FROM`, as it is beside a subquery that runs once. Such a call is made when a row first needs it, so it is now allowed.

## Test

`sql/repeated_subqueries.slt`.

## Cost

A kept call's rows stay in memory for that long.

## Where PostgreSQL has no one answer

A subquery in `FROM` is still run for each row. In `generate_series(1, 3) n LEFT JOIN LATERAL (SELECT x + n FROM (SELECT f() x) q) l ON true`, PostgreSQL 15 called `f` once,
and three times after `SET enable_material = off`. So that is unspecified.
