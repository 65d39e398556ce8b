# Expiry forgot what was published during a long block

## How it showed
A block took a table out of its publication and stayed open for two hours, by a shifted clock. A row that another session wrote late in that time was published, but expired before its slot had delivered it.

## Cause
The statement [records a position](expiry-forgets-a-table-that-left-its-publication.md) up to which slots hold the table's expiry. It cannot know when its block will commit, and guessed an hour at most.

## Options
Only the last was built.

| Option | Against |
|---|---|
| No limit | A lost slot would stop the expiry of every table that a publication of its name had ever had |
| Record the commit's own timestamp | Every partition has prepared the catalog's rows before that is known |
| Look at the clock when `COMMIT` arrives | The commit may then wait for locks, or be paused, for any time |
| **Check the timestamp at the decision** | A block must pass the deadline to its coordinator |

## Fix
`Txn::commit_within` keeps the deadline in the catalog's draft, so a rollback to a savepoint removes it. The hour counts from the oracle's time: by a gateway's slow clock, every retry would fail too.
The coordinator compares the commit's timestamp with it, and aborts with `40001`. Until `cluster finalize` it cannot be told, so the gateway checks once the commit has all its locks.

## Test
`a_block_that_unpublishes_a_table_must_commit_within_an_hour` in `server/tests/feed.rs`, which fails without the fix.

## Cost
One trip to partition 0 for a statement that unpublishes a table, and one comparison for each commit. A clock that jumps ahead by an hour fails such a block, once.

## Attack
In the simulator's race `DelayedStamps`, whole transactions and blocks publish their deadline, and the feed's check compares it with their timestamp. None passed it; both mutants, `commit-deadline` and `deadline-handed-over`, did.
