# A subquery of one megabyte was refused

Found by a tester of clients, callers-2.

## How it showed
With 256 partitions, `NOT IN (SELECT …)` over 40,000 ids got `54000`.

## Cause
Its result was sent to all partitions at once, and the copies may weigh 256 MiB together.

## Fix
A heavier piece goes in waves of 32 MiB. Only one that alone has more than that is refused.

## Test
`a_subquerys_large_result_goes_to_many_partitions_in_waves`, in `sql/tests/engine/limits.rs`.

## Cost
None for what ran before. Each partition still decodes its own copy.
