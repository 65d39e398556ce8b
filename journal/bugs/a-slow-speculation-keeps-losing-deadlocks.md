# A slow speculation kept losing deadlocks to younger transactions

## How it showed
In seed 7700001349 a transaction waited 0.505 s, where 0.5 s is allowed, with no fault and no move. Seed 7100002176 had waited 0.68 s, but later changes had redrawn it before it was traced.

## Cause
A transaction that speculates on hot rows is the victim of choice in its first six deadlocks, however long they take. This one lost six, though it was older than those whom it met, and its later tries took about 70 ms each.
[The oracle](the-feed-contradicts-a-reader.md) has commits hold their locks for longer, which makes such tries slower, but the rule is older.

## Fix
From its third deadlock on it also stops giving way once 160 ms have passed since the first, or four commits' time if that is more (`yielding_limit`). It then locks its hot rows, and its age counts.

## Test
`a_slow_speculation_does_not_go_on_losing_deadlocks` in `transaction/src/tests/hot_rows.rs`, which fails without the fix.

## Cost
Such a transaction locks its hot rows up to three tries sooner, and holds up their other writers. Speed was not measured.
