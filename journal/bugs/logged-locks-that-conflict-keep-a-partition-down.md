# A `ROLLBACK TO` beside a split counter, and one crash, kept partitions down for good

Found by a tester of commits, commit-5 of 0.6.

## How it showed
A block inserted a ledger entry, went back to a savepoint and committed. The counter's primary was killed just then. Each node that took the partition up panicked with "prepared branches never conflict".

## Cause
The rollback made the entry's lock shared. That was meant to weaken it, but an `Entry` lock goes with the shares' ranges, and a shared one does not. Both were then logged.

## Fix
- `share_keys` changes a mode only to one that it includes.
- Logged locks are put back whatever else is held, for prepared and for carried branches (`locks/src/restore.rs`). A conflict is a warning in the node's log.
  A key's holders are searched as if they went together, so those that do not also get a range over the key.

## Tests
- `a_rollback_to_a_savepoint_leaves_no_lock_that_conflicts_with_a_share`, in `transaction/src/tests/shares.rs`.
- `kept::conflicts` starts a cluster that 0.6 left in that state, and counts its rows. `tests/kept/make.py conflict 6` made it, with a build of `5cc6f0e2`.
- The lock table's script `logged_conflicts`.

## Cost
An undone insert into such an index keeps its exclusive lock until the block ends.
