# Open: `TRUNCATE` and `DISABLE TRIGGER` are accepted beside pending checks

Found by a tester of the core, census-4. 0.4 has it too.

## How it showed
PostgreSQL gives `55006` for these, and Shardline accepts them:

- `TRUNCATE` after an insert under a deferred foreign key, if the row's parent is there;
- `DISABLE TRIGGER` while that trigger is pending.

No constraint is broken, and the trigger still fires at the commit.

## Cause
`check_no_events` refuses a change to the definition of a table that has an event pending.

- PostgreSQL queues a check for every inserted row. Shardline looks for the parent at once, and here has nothing left to check. If the parent is missing, `TRUNCATE` does get `55006`.
- By reading: a trigger is kept beside its table, so disabling it changes nothing that is compared.

## What a fix needs
None was built. For `TRUNCATE`, each write under a deferred key would have to tell its coordinator that it had found a parent, which is work on a payment's path.
To refuse after any write to the table would refuse what PostgreSQL accepts, as after `SET CONSTRAINTS ALL IMMEDIATE`.

For the trigger, `ALTER TABLE` could look for its table's deferred events whatever it changes. That would still miss a foreign key's, as above.

## Test
Both cases of [`core/pending-events.sql`](../../tests/known-issues/cases/core/pending-events.sql) are expected to fail.
