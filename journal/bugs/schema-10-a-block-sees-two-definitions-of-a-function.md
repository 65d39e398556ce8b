# An open transaction saw two definitions of a function

## How it showed
A block called a function, another transaction read a row and replaced the function, and the block then wrote that row. Both committed. `docs/reference/limits.md` listed it.

## Cause
Only views were validated at a block's later steps, and only those that it had used on its gateway.

## Fix
Routines are validated as views are, and both are noted wherever they were used. The block fails with 40001 at its next statement, or as it commits a write.

## Test
`an_open_transaction_never_sees_two_definitions_of_a_function` and `a_report_does_not_show_a_new_function_without_the_work_of_an_open_transaction`, in `engine`. Both failed without the fix.

## Cost
Replacing a function now aborts the open blocks that have called it, where PostgreSQL lets them go on. The check at the commit is a new op, from cluster version 3.
