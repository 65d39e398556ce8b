# A transaction with over 32 locks in a partition forked a ledger

Found by a tester of hot rows, hot-5 of 0.6.

## How it showed
A block stored 40 lines that referred to an account, posted to another account, and then to that one. A deposit came meanwhile, and two entries followed the same one.

## Cause
A branch with many locks lists its new ones, so that an upgrade need not go over them all. The list left out a lock that was only strengthened, as the foreign key's was by the addition.

## Fix
Every request for a row in a mode that writes lists its key (`counter/new_locks.rs`).

## Test
`a_block_with_many_locks_knows_of_one_that_has_become_an_escrow_lock`, in `sql/tests/engine/ledger_order.rs`.

## Cost
None. Such a block can now be carried by a move too, since without its list all its locks are gone through.
