# Irregular templates gave other numbers than in PostgreSQL

## How it showed

`to_number('12-', 'MI99')` was negative. `to_char` put the sign of `S.99` and `9S9` elsewhere, and accepted `PR9`.

## Cause

Only the usual shapes had been compared.

## Fix

`MI` is read as in PostgreSQL. Two signs, a sign among the digits, a comma after the point, and a point that lacks digits on one side
beside a sign are refused. Text that does not fit its template [came later](sql-to-number-misreads-text.md).

## Test

`sql/kept_types.slt` and `irregular_number_templates_are_refused`.

## Cost

Such templates fail with 0A000, even for the values that came out right.
