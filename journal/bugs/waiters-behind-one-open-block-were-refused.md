# Waiters behind one open block were refused as overload

Found by a tester of the work on speed, in 0.7.

## How it showed
Eight blocks took turns at a row, 0.12 s each. One then kept it for 2.5 s while 250 others arrived, and about 120 of those got `40001`.

## Cause
A row counts as blocked only after four of its usual turns, up to 3 s, so that a saturated one does not let its crowd in. But waiters are refused after 1 s. One-shot transactions at their first row had the same gap.

## Fix
A waiter that has seen its row stand still for three quarters of `--max-queue-wait` is not refused. It still waits for its turn.

## Test
`nobody_is_refused_behind_an_idle_block_at_a_row_whose_turns_were_slow`, for blocks and for one-shot transactions.

## Cost
A row whose every holder keeps it for that long refuses nobody.
