# A wait for a turn hid a block's deadlock

## How it showed
A review of 0.6 timed blocks that lock a few busy rows in no fixed order at 45% to 70% of 0.5's rate, with a p99.9 of 3 to 8 s.
`busy-blocks -D form=4` shows it: in the scale simulator it did 205 commits a second, and 724 with the turns left out.

## Cause
A block's first statement waited for its row's turn outside the lock table, if it had no lock *in that partition*. But a statement such as `WHERE id IN (…) FOR UPDATE` goes to all its partitions at once,
and may hold rows in the others. Probes did not see its wait, so a cycle through it lasted until the row counted as blocked. That took 160 ms at first, and up to 3 s after 8e658343.

## Fix
A probe that reaches such a waiter lets it into the lock's queue at once.

## Test
`a_statement_that_waits_for_a_turn_hides_no_deadlock`, in `transaction`.

## Cost
None. [The other changes](../blocks-at-busy-rows.md) go past 0.5.
