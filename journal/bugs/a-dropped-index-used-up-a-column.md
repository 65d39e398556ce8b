# A dropped index used up a column, and renumbered the others

## How it showed

Found by a tester who ran a wallet service, user-8 of 0.6. After 1,600 builds and drops of a partial index, a table took no new column. A later column's number rose by one with each drop. The rows kept the index's values.

## Cause

The index's hidden column was marked as dropped just as a user's is, and those have numbers and count.

## Fix

A dropped column that was hidden keeps a name that says so. That needs no new format. `CHECKPOINT` frees the values.
Its place is not used again: a new index would find old values there, unless they were known to be cleared.

## Test

`encryption::erasure::a_dropped_index_takes_no_columns_number_or_place`.

## Cost

Each such index still leaves one byte in every row. Those that an earlier release has dropped keep their numbers.
