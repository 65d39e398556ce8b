# Expiry deleted rows that an advance had skipped, or a rewrite had changed

Found by a tester of the clients, as a lead of the area "streams".

## How it showed
A subscription was disabled, 100 rows were written, and `pg_replication_slot_advance` moved its slot past them. They expired, and were in neither database.
So were the values that `ALTER COLUMN … TYPE … USING id - 1000` had given to rows.

## Cause
A slot's position was taken to mean that its consumer has all before it. An advance moves it with no consumer, and a rewrite changes rows with no event.

## Fix
Both pause the table.

- An advance does if it passes an insert or an update of one of the slot's tables. Nothing stored says whether those were ever sent, and one that was may be just what the operator is skipping.
- A rewrite does if the table has rows, and a published column gets other values than casts of its own. A new column with a volatile default counts too.
- So does `DROP EXPRESSION`, since generated columns are not sent (fifth-2), and a column that takes a listed one's name (fifth-3). A tester of the fix found those.

Both use causes that 0.4 stores, so they hold during an upgrade on the nodes that have it. A resume ends every pause of its table, so `shardline_expiry` now gives each cause, and not only the first.

## Tests
`rows_that_a_slot_is_advanced_past_do_not_expire` and `rows_that_a_change_of_schema_gives_new_values_do_not_expire`.
The tests that let an advance stand for a consumer now resume the table after it, those about pauses only if it has no other cause.

## Cost
A resume after either. An advance reads the changes that it passes, up to the first such write.

## What is left
A subscriber that skips changes itself, by `pg_replication_origin_advance`, pauses nothing (fifth-4). It starts beyond its slot, as does any consumer whose last acknowledgment was lost.
To tell them apart, each stream would have to store how far it has got before it sends. That was not built. The case is `tests/known-issues/cases/expiry/an-advanced-origin-loses-rows.py`.
