# A subscription that was made during a migration missed its pause

Found by a tester of clients and connectors, wires-4. 0.4 has it too.

## How it showed
A block widened a row filter. A subscriber was made and copied by the old one, and the block committed. 90 of 100 rows then expired unsent.

## Cause
A change of schema pauses tables for the slots that it sees at its statement, and nothing looked again.

## Fix
The transaction remembers which publications it has changed, and the slots that it saw (`expiry/audience.rs`). Its commit gets `40001` if one of those has a new consumer.

## Test
`a_migration_does_not_commit_past_a_consumer_that_it_has_not_seen`.

## Cost
That error, and a read of the slots at such a commit. A new slot that has not been read counts for every publication.

## What is left
Nothing. Since 0.6 the new slot and the migration each end [the owner's permission](../expiry-permission.md), and no commit is refused. The test is `a_subscription_that_is_made_while_a_migrations_commit_waits_finds_the_table_paused`.
