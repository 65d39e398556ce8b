# The fields of a returned row were rounded

## How it showed

`RETURN NEXT ROW(1, 2.555)` gave 2.56 for a field of `numeric(6, 2)`. So did `RETURN`, in a trigger too, and a caller's list of columns for a function that returns `record`. PostgreSQL gives `42804`.

## Cause

The fields were converted as in an assignment.

## Fix

They get the check of [`RETURN QUERY`](sql-return-query-rounds.md): `42804` if the conversion changes a number. Assignments, casts and functions in SQL still round, as in PostgreSQL.

## Test

`sql/returned_row_rounding.slt`.

## Cost

A comparison for each such field. A function that relied on the rounding needs a cast, and fails only once it meets a fraction.

## Later

A row that was neither written out nor a variable was still rounded, until [one check covered all such casts](sql-lossy-casts.md).
