# A `coalesce` let a balance pass its `CHECK`

Found by a tester of the core, core-1, in 0.6.

## How it showed

Under `CHECK (coalesce(allowance, balance) >= 0)`, with no allowance, `SET balance = balance - 50` stored -40. As a guard, the same condition let two debits of 80 be paid from 100.

## Cause

`as_sum` reduced a `coalesce` to its first column, since a NULL counter gets no escrow lock. That holds only for a column that the update changes.
The condition became a limit on `allowance`, and limits are claimed only for changed columns. So it was never evaluated.

## Fix

A `Sum` is made only of a changed column, as its definition always said. Such an update now takes an exclusive lock.

## Test

`sql/checks_with_coalesce.slt`.

## Cost

Updates under such a condition queue for their row.
