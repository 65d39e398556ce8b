# `$1 BETWEEN n AND $2` takes its upper bound for text

Found by a reader of the fixes, as a lead.

## How it showed
The statement's second parameter was described as `text`, where PostgreSQL gives it the type of `n`.

## Cause
The second comparison did not know the type that the first had given to `$1`.

## Fix
`deduce_alike` passes it on.

## Test
Two lines of `repeated_parameters.sql`.

## Cost
None.
