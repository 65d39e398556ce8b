# `RETURN QUERY` rounded numbers to the function's types

## How it showed

A function that returned `SETOF int` gave 3 for a query's 2.5, where PostgreSQL gives `42804`.

## Cause

The columns were converted as in an assignment. PostgreSQL wants the very types.

## Fix

It gives `42804` if the conversion changes a number.

## Test

`sql/return_query_rounding.slt`.

## Cost

A comparison for each such value. A function that relied on the rounding needs a cast, and fails only once it meets a fraction.

## What is left

Since [one check covers all such casts](sql-lossy-casts.md), only conversions that change no value are still made, such as of a `count(*)` to `int`. Refusing them would break functions that give right answers on 0.2.
`tests/known-issues/cases/accepted-or-fired-anyway.sql` shows it. [Returned rows](sql-a-returned-row-is-rounded.md) follow the same rule.
