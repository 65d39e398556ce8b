# A routine that did not restore stayed as a stub, and opened a table

## How it showed
Found by a tester of the fixes to restores, restores-3. A policy had `NOT IN` of a routine whose body did not restore. The routine returned no rows, so the policy hid none.

## Cause
A dump makes a stub for a routine, or for a view that is among its own sources, and replaces it later. A restore left out only the replacement that failed.

## Fix
The rehearsal replaces such a stub by one that raises an error. That holds for the backups of earlier releases too.

## Test
`a_routine_or_a_view_that_is_lost_gives_no_answer`, in `backup::faulty_definitions`.

## Cost
None.
