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
The check comes before the commit waits for the table's other users, so it misses a consumer that is made and copies within that wait.
A second check after the wait was written, but left out untested, since it adds a step to the commit of changes of schema.
The case is `tests/known-issues/cases/expiry/a-waiting-commit-misses-a-subscription.py`.
