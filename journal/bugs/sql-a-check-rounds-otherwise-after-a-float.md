# A check rounded differently after a float became another type

## How it showed

A reader of the journal, listed-26: `CHECK (v * 3 > 0.3)` holds for the float 0.1, but not for the `numeric`.

## Cause

The expression is bound again as it was written. PostgreSQL keeps its constants' casts to a float.

## Fix

The change gets `0A000` if a check or an index applies an operator or a function of several arguments to the column.

## Test

`a_float_keeps_its_type_under_stored_arithmetic`.

## Cost

Drop the check or the index first, and add it again.

## What is left

A table whose type a release before 0.4 changed keeps its new arithmetic. The old type is not stored, so nothing tells it from a table that was made so. `upgrade/an-old-check-rounds-otherwise.py` shows it.
