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

## What is left

The order still differs in windows, `DISTINCT ON` beside `GROUP BY`, ordered aggregates, a row against a subquery, the bounds of `BETWEEN`, and `CASE`. See `tests/known-issues/cases/repeated-parameters.sql`.
