# Errors that a savepoint handled raised an alert

Found by a tester of the fixes, last-1 of the third tests of 0.7. It came with a4c69b78, and was never released.

100 of 100 blocks committed, and `cluster status` said that 49% of transactions fail. Each had met `23505` under a savepoint and gone on, and every error counted.
Now an error under a savepoint counts only if it is the block's last, and the block is rolled back (`Session::fail`). That costs nothing.

The first fix counted it only if the block was still failed. Another tester (final-1 and -2) showed that nested blocks, which roll back to their savepoint first, then raised no alert, and that a handled error could count beside a later one.

The tests are `errors_that_a_savepoint_handles_are_no_failures` and `a_block_that_rolls_back_to_its_savepoint_and_then_whole_has_failed`.
