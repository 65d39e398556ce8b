# A block's statement failed as it began to hold off changes of schema

## How it showed
Blocks read `pg_attribute` for one table and then wrote rows, while another client made and dropped an unrelated table without a pause. On a busy machine up to 4% got `40001`.

## Cause
A step that has been run again three times holds off the changes of what it uses. If a change was under way, it waited for that, so the answer to its request for the locks said that its catalog was stale. That was taken for the end of the transaction.

## Fix
The step is run again, as after any other such answer.

## Test
`a_step_that_holds_off_changes_is_not_failed_by_the_last_of_them`, in `engine`. It fails without the fix.

## Cost
Such a block lives on, and holds off those changes [for a while](schema-an-idle-block-holds-off-every-change.md).
