# After a move, two ledger entries followed the same entry

Found by a tester of commits, commit-2 of 0.6.

## How it showed
A block added to an account and drew an id. Another transaction added and booked an entry. The partition moved, and the block then linked its entry to the last one. It committed, where it should have got `40001`.

## Cause
A carried branch was logged with its locks, but not with which of them it had shared.

## Fix
Those keys now follow the branch in its row. Release 0.6 ignores the extra bytes, so this needs no `cluster finalize`. A branch that 0.6 has logged counts as having shared every row that it has added to.
To count every carried lock so would have been simpler, but then a planned move would fail blocks that were alone.

`log_carried` now names each field of a branch, so a new one stops the build.

## Test
`a_carried_block_knows_whether_it_has_shared_an_escrow_lock`, in `transaction/src/tests/carry.rs`, and the mutant `carry-overlaps`.

## Cost
A byte for each carried branch, and the keys. The list of rows that take exclusive locks at once is still not carried, so a ledger can get one more `40001` after a move.
