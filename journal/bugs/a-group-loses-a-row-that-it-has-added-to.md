# A function at a hot row ended the nodes that ran it

Found by a tester of commits, commit-1 of 0.6.

## How it showed
A function updated a hot row, added to the row that its value named, and then deleted that row. The hot row's primary panicked with "a claimed row stays", and so did the next.

## Cause
The group had locked the row ahead for an update. The delete asked for a stronger mode, so the key became "assumed absent". It was taken out of the run's copy, from under the addition.

## Fix
A stronger mode no longer changes what a run has been shown. The run goes on with the row, and is then thrown away. The next group locks the row ahead in the stronger mode.

To keep that run, and ask for the stronger lock with the late keys, would save a group. But a row that was locked only for its existence may have changed meanwhile, and another holder of a shared lock may have drawn a later number.

## Test
`a_member_may_add_to_a_late_row_and_then_lock_it_exclusively`, in `transaction/src/tests/groups.rs`, and the mutant `group-row-stays`.

## Cost
None. Such a member took one more group before too.
