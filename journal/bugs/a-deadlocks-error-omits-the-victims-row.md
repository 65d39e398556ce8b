# A deadlock's error left out the victim's own row

## How it showed
`a_deadlocks_error_names_its_rows` failed 4 times in 15.

## Cause
A waiter tells only holders whose clients could see a deadlock, and went by `is_cheap_to_retry`. A block is so during its first step, and a branch keeps the policy of the last step that it was sent.

## Fix
It also tells any holder whose policy is `HotRows::Lock`, by which moves already recognize blocks. To tell every holder would have cost contended payments a message for each.

## Test
That test then passed 20 times in 20.

## Cost
One message for each wait behind a block's first statement.
