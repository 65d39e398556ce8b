# The documented repair of a lost slot lost rows

## How it showed
An archive's slot was lost, and the operator dropped its subscription and made it again, as the manual said. Of 21,000 acknowledged rows, 5,000 ended up neither here nor in the archive.

## Cause
Only slots held expiry back, so dropping the lost one freed it. The new copy failed again and again on the rows that the archive had.
Meanwhile the new main slot acknowledged every change, since PostgreSQL skips those of a table that is not copied yet.

## Options
Only the last was built.

| Option | Against |
|---|---|
| Refuse to drop such a slot | `DROP SUBSCRIPTION` would fail, and a failing first copy would still lose rows |
| Remove the table's expiry | Forgets the expression, and lets a role with only `REPLICATION` alter tables |
| A flag in the catalog | `pg_dump` would keep it. But each try of a copy would be a change of schema in every partition |
| Resume when a new slot has caught up | Its position says nothing about the copy, and it may be another consumer's |
| **Pauses, as rows beside the slots** | The operator must resume, or memory fills |

## Fix
A pause names tables and a cause (`sql/src/expiry/pause.rs`). It is written in the transaction that changes the slot, and sweeps read the slots first and the pauses second, so there is no gap.
- A dropped slot leaves one if it is lost, or if the outboxes have a write of its tables after its position. A search that takes over 5 seconds counts as finding one.
- A slot that is made with a snapshot begins one, which ends when a slot of that name is read. PostgreSQL's tablesync slots are known by their names.
  They always end with undelivered changes, which the main slot sends, so a finished one leaves none.
- A table that returns to a slot's publication gets one, and a backup makes one for each table that had a slot or a pause.

## Test
In `server/tests/feed.rs`, `what_a_lost_slot_has_missed_does_not_expire_until_expiry_is_resumed` and the six tests after it. All fail without the fix, but the one that checks for needless pauses.
`the_documented_recipe_catches_up_an_archive_whose_slot_was_lost` runs the manual's own text against PostgreSQL.

## Cost
Each node's sweep reads the slots and the pauses from partition 0, even if nothing is published. Dropping a slot takes a snapshot and a read of each outbox. Payments do nothing more.

## Attack
The first fix left four ways to lose rows. Each now has a test that failed on it. An *archive's publication* is one that does not send expiry's deletes; a mirror loses nothing by an early delete.

| Hole | Fix |
|---|---|
| Nothing held a table before its copy began, but a timer of 10 seconds after the previous table's. With no free worker, PostgreSQL got no rows | The first read of a subscription's main slot pauses its archive's tables, and each tablesync slot's first read ends that for the table that its connection copied. The timer is gone |
| Rows expired while the publication was dropped | Dropping an archive's publication that has a slot pauses its tables |
| `pg_dump` restores the expiry before the rows, and no slot | The expiry's hint says if the table is archived, and a restore then pauses it |
| Before version 4 a lost slot's drop could leave no pause | It is refused while the slot holds a table that expires |

A subscription is known by the three settings that its workers ask for at login. Its commands would not do: `pg_recvlogical` makes a slot in the same way, and copies nothing.
A copy that is not recognised leaves the pause, so mistakes cost memory and no rows. So does `copy_data = false`, which the publisher cannot see.

## Empty tables
That stopped expiry for good after the usual way to start an archive with `copy_data = false`, on empty tables. The first read is too late to ask whether a table is empty, since rows may be written as soon as `CREATE SUBSCRIPTION` returns.
So making the main slot reads one row of each archived table, from a snapshot, and records the empty ones as `Deferred`, which pauses nothing. The first read pauses the rest, and a tablesync slot's first read pauses those too.
To record the tables that have rows would instead pause other publications' until the first read, and none for a slot that was made by hand. A table that cannot be read in 10 seconds counts as having rows.

The test is `a_table_that_was_empty_is_paused_only_once_its_subscription_copies`. The test with no free worker subscribed to empty tables, which is the gap below; they now have a row first.

## Safe defaults
The cases that were then still listed needed the operator to pause first. Now a table that has had a consumer holds until somebody says otherwise, at the price of a resume after each deliberate end.

| Case | Now |
|---|---|
| Between a subscription that had caught up and the next | Any slot that has been read leaves a pause. A new subscription of its name takes that over |
| An archive's publication before its first slot | Implied by the schema, with no row. A resume stores an exemption |
| Out of the publication | Leaving pauses, as a drop did |
| In it before `REFRESH` | Each subscription has a row of the tables that it knows, and any other is paused. A hook in `ADD TABLE` would have missed new partitions, `SET SCHEMA` and `ADD PUBLICATION` |
| PostgreSQL 14 | A worker is also known by how it quotes `START_REPLICATION`'s options. The test sends that text; no real 14 was run |
| A slot that had been read | `CREATE SUBSCRIPTION`'s query for its tables marks the database's slots, and a worker that then starts one at `0/0` is new. `0/0` alone would also pause a subscription that restarts before its first change |
| A consumer that ignores expiry's deletes | Every publication counts, once it has a slot |
| A backup from 0.3 | A restore pauses each published table whose expiry it sets |

## What is left
A table that was empty is not held until its subscription begins some copy. With no free worker, its new rows can expire first: to the publisher that looks like `copy_data = false`, for which a pause would never end.
A `pg_dump` of 0.3 does not say that a table is published until its rows are in. To pause all of its tables would stop expiry for those who publish nothing.
A tablesync worker does not name its main slot, so one subscription's `REFRESH` can end another's wait for that table, if both name the same publications.
There are no pauses until `cluster finalize`, since a node of 0.3 would sweep regardless.
