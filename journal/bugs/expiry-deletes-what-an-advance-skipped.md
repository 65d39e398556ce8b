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

## A subscriber's own advance
A subscriber that skipped its backlog by `pg_replication_origin_advance` paused nothing (fifth-4). It starts beyond its slot, as does one whose last acknowledgment was lost.
But that one always names the end of a commit that it was sent. So a subscription that starts anywhere else, past a write, now pauses the slot's tables.
`pg_current_wal_lsn()` was no commit's end in any of 1,800 calls straight after one. The instant that a restored cluster tells a subscriber to start from is exempt.
Such a start reads the changes that it passes, once. The test is `rows_that_a_subscriber_starts_beyond_do_not_expire_unless_it_names_a_commit`.

## What is left
A skip to the very end of a commit cannot be seen. Take two subscribers that are sent a commit, and close the connection without acknowledging it. One has applied it and crashed.
The other has failed on it, and its origin is advanced. Both then start from that commit's end, and send the same bytes. `ALTER SUBSCRIPTION … SKIP` simply acknowledges it.
To store how far each stream has got would not help, since both were sent it. To pause at every start beyond the slot would stop expiry after each failover under load, and still miss `SKIP`.
Other consumers may resume from any keepalive's position, so where they start is taken as their acknowledgment.
So since 0.6 an acknowledgment counts only with [the owner's permission](../expiry-permission.md). The tests are `an_acknowledgment_alone_lets_no_row_expire` and `no_row_is_ever_in_neither_database`.
