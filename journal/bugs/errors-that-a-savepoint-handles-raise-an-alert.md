# Errors that a savepoint handled raised an alert

Found by a tester of the fixes, last-1 of the third tests of 0.7. It came with a4c69b78, and was never released.

100 of 100 blocks committed, and `cluster status` said that 49% of transactions fail. Each had met `23505` under a savepoint and gone on, and every error counted.
Now an error under a savepoint counts only if the block is rolled back while it is still failed (`Session::fail`). That costs nothing.

The test is `errors_that_a_savepoint_handles_are_no_failures`.
