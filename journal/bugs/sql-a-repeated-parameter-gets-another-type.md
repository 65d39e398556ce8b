# A repeated parameter got another type than in PostgreSQL

## How it showed

A tester of connections, connections-2: 18:30 was stored as midnight.

## Cause

The first use gives the type, and clauses were bound in the order in which they run.

## Fix

They are bound in the order of PostgreSQL: the select list, `WHERE`, `HAVING`, keys, `OFFSET`, `LIMIT`; and `RETURNING` before `SET`. A parameter that is stored as one type, and has meanwhile got another that could drop part of it, gets `42P08`.

## Test

`a_repeated_parameter_gets_postgresqls_type` compares Describe with that of PostgreSQL.

## Cost

A statement that relied on the old order needs a cast, as it does in PostgreSQL.

## The rest of the class

That left the order within expressions, and a tester of clients found that `f($1, $1)` still stored midnight (drivers-2).

`CASE`, `BETWEEN`, `AND`, aggregates, `DISTINCT ON` and a row against a subquery now follow PostgreSQL's order. A window's definition cannot be bound last, since its call is made of it. So the types that it wants are kept back until its query ends, and if another use has won by then, the statement is bound again.
The check for `42P08` moved into the one place where an untyped parameter is cast. A parameter that is named once may be a lifted literal, which is read anew for each comparison, so its error is raised only when a client prepares the statement.
A parameter alone in a side of a `UNION` takes the other side's type (connections-7).

The test now puts `$1` in every pair of places of the forms in `parameter_places.sql`. Before the fix, 87 of its statements differed.

## What is left

In `$1 BETWEEN n AND $2` the second parameter is text, and the statement fails without a cast.
