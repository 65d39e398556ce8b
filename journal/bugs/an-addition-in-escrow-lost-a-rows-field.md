# An addition in escrow took a row variable's field for NULL

## How it showed

It was found by reading [the change that caused it](../rows-and-fields.md), and was never released. In a function with a row variable `r`,
`UPDATE accounts SET n = n + coalesce(r.fee, 0) WHERE id = …` added nothing if the account was in another partition, and reported success.

## Cause

A piece is sent the fields that it uses, and its expressions are rewritten to read those. But an `Escrow` has its own copies of the amounts and guards,
which `Operator::exprs_mut` does not list. They still read the row variable, which was no longer sent.

A bare `r.fee` hid this: a NULL amount rules escrow out, so the update took an exclusive lock and was right.

## Fix

`lift_fields` rewrites those copies too. Listing them in `Operator::exprs_mut` was not tried: every pass of the optimizer would then meet each expression twice.

## Test

`credit_all` in `compiled_rows.slt` has fields in an amount, an upsert, a limit and a premise.

## Cost

None when a piece runs. Such updates commute again.
