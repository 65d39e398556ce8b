# Entries of an abandoned index could stay for good

A tester of hot rows read this in the code of 0.6. It had no case.

## How it showed
A transaction wrote to a space, which was then dropped without a wait for its writers. The transaction went on to meet a hot row. Its row was in the space after its commit.

## Cause
Such a writer is told to empty the space again as it commits, and that is kept with its writes. A branch clears its writes before a last agent runs the job again.

## Fix
It now keeps the dropped spaces (`Writes::forget_run`).

## Test
`a_space_that_is_discarded_beside_a_first_run_stays_empty`, in `transaction/src/tests/groups.rs`.

## Cost
None.
