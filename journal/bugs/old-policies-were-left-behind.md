# A snapshot and a stream got past policies that had changed

## How it showed
Leads of a reviewer and of a tester of access, in 0.6. A snapshot went on with a policy's function after it had been replaced by a narrower one.
A stream that was refused a table partition's changes got them once that partition was detached.

## Cause
A snapshot refused a replaced function only after it had used a view. A stream asked only about the tables that are above a partition today.

## Fix
The use of a table under policies counts as that of a view. A change carries the tables with row security that were above it when it was made, and their policies of today must not bind the stream.

## Test
`access::policies::a_snapshot_does_not_go_on_with_a_policys_function_that_has_been_replaced` and `feed::a_stream_gives_no_row_that_was_written_under_the_policies_of_a_former_parent`.

## Cost
After it has read such a table, a snapshot gets `40001` for any function of another role's that has been replaced since it began.
