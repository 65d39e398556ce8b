# A block that read and then emitted a message never committed

## How it showed
A tester of clients found it, as clients-10 of 0.6. A block read a row that others write, took 0.5 s, and called `pg_logical_emit_message`. Eight tries of eight got `40001`.

## Cause
The block had given way to a snapshot. A message takes no lock, so it failed as having lost its locks, and not as a write. Only a write earns the retry the right to keep its locks.

## Fix
`publish_shared` refuses a snapshot as a lock does. Every other event follows a lock.

## Test
`one_that_then_publishes_a_shared_event_fails_as_a_writer`, in `transaction`.

## Cost
None.
