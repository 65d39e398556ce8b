# A nested field reached another partition as NULL

## How it showed

A tester of functions, programs-1: `balance + (o.price).amount` set 18 of 20 balances to NULL.

## Cause

`lift_fields` worked from the inside out, and took the variable that it had put in for one of the caller.

## Fix

`Expr::substitute` works from the outside in, and never sees its own results.

## Test

`sql/nested_fields.slt`.

## Cost

None.
