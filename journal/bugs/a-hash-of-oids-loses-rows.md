# A table that is partitioned by a hash of OIDs was restored without half of its rows

Found by a reader of the known bugs, listed-12.

## How it showed
0.3 made such a table with a remainder missing. `restore` failed, and 7 of its 14 rows were only in the backup's file.

## Cause
A restore gives other OIDs, and a hash [can have no default partition](a-range-of-oids-is-not-restored.md#what-is-left).
After 100 refused rows, whole batches were given up, with the rows in them that did fit.

## Fix
`restore` puts each row that fits no partition into a plain table that only the superuser can read, and names it (`backup/src/strays.rs`).
That is in the tool, so it holds for backups that were already taken. The command still fails, since those rows are not in their table.

## Test
`rows_that_fit_no_partition_with_their_new_oids_are_kept_in_a_plain_table`.

## Cost
They are found by halving their batch, which takes up to two transactions for each row.
