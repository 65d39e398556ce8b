# An inlined trigger read other columns

## How it showed

A tester of functions, programs-2: a trigger stored 10 for 520.

## Cause

`Function::inline` put in variable 0 or 1 of the statement, and then took it for `NEW` or `OLD`.

## Fix

It uses `Expr::substitute`, which never sees its own results.

## Test

`sql/nested_fields.slt`.

## Cost

None.
