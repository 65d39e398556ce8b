# `ALTER SEQUENCE` mistook where a sequence was

## How it showed
One that had run out could not be widened. After `setval(100)`, `INCREMENT 50` gave 101. A `MINVALUE` above the current value was accepted.

## Cause
It worked out the next number in its own way, which knew nothing of `setval` or of the end.

## Fix
It goes on from the state that `last_value` and `is_called` show, and checks that against the new bounds. So does a change of an identity column's type.

## Test
`sequences.slt`. It failed without the fix.

## Cost
None known.
