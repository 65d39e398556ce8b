# A narrow default shrank a sequence's skip, and a promotion repeated ids

Found by a tester of the fixes, restores-1 of the third tests of 0.7. It came with 4c9bc9ed, and was never released.

A `smallint` column with `DEFAULT currval('payments_id_seq') % 16` cut that sequence's skip from a billion to 255, since every default that depends on a sequence counted as holding its numbers.
Now only a bare `nextval` or `currval` counts (`planner/src/catalog/sequence_columns.rs`). Any other form gets the full skip, which can overflow a narrow column but repeats nothing.

`a_restored_sequence_skips_no_further_than_the_columns_that_get_its_numbers_can_hold` has such a column.
