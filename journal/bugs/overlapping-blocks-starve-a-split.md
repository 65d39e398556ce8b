# Overlapping blocks starved a split, and wide locks held up payments

Found by a tester of shards and splits, shards-2. The same cause is behind listed-52.

## How it showed
Among blocks of 6 s that overlapped, no partition split in 45 s, and lone updates of another table waited up to 0.97 s.
An `UPDATE` of a whole table among blocks of 2 s held up payments on other rows for 1.5 s.

## Cause
Both take their locks in tries that grow until one outlasts the blocks (`txn/everywhere.rs`).

1. A try's barriers held up every newcomer, though only a block can stay for long.
2. A split gave up after 30 s, before a try was as long as a block.
3. Between tries it waited for its own partition's holders, and only then looked for the others'. So each round took two blocks' time.

## Fix
A long try bars only blocks, until those have gone. It then asks for its locks, briefly. Only if that fails does it bar whole transactions too, and it gives that up if an old block has come in.
Each partition decides this for itself, so no message changed, and a node of 0.4 bars everybody as before.

The holders of all partitions are awaited together. The next try is half as long again as that wait, if that is under 0.75 s after the first round, 3 s after the second, and so on.
A split no longer gives up, and a lone one takes the same turns as a wave.

To make the second try as long as any first wait was rejected: two idle blocks that overlap by chance would hold up all other blocks for that long.

## Test
`partitions_split_among_blocks_that_always_overlap` and `a_lock_on_a_table_holds_up_no_payment_while_it_waits_for_blocks`, in `transaction/src/tests/turns.rs`. Both were seen to fail.
A third there checks that long whole transactions cannot starve it. On real processes the longest of 28,713 updates took 0.07 s.

## Cost
New blocks are held up after fewer rounds than before. Among blocks of 6 s each wave of splits takes about 24 s.

## What is left
A short block cannot be told from a long one as it arrives. So it waits too, for as long as the others last, and a payment that is sent as several statements is such a block.
`tests/known-issues/cases/slow-overlapping-idle-blocks-hold-up-other-blocks.py` shows it.
