# A sequence's skip overflows the narrower columns that get its numbers

Found by a tester of the tools, tools-3 of 0.7. [The skip](a-promoted-cluster-repeats-numbers.md) is new in this release.

## How it showed

After a planned switch and back, every `bigserial` was past 2^31, and an `integer` column that referred to one refused every row with `22003`. A `smallint` whose default called an unowned sequence did so after one promotion.

## Cause

The skip went only by the column that owns the sequence.

## Fix

It goes by the narrowest column that gets the numbers, by a default or through a chain of foreign keys (`sequence_columns.rs`). A smaller skip for every `bigserial` was rejected: it would trade an error that shows for duplicates that do not.
A narrow column that only the application fills cannot be seen.

## Test and cost

`a_restored_sequence_skips_no_further_than_the_columns_that_get_its_numbers_can_hold`. Such a sequence is covered for fewer lost numbers.
