# The commands of replication ignored cancels and timeouts

## How it showed

`IDENTIFY_SYSTEM`, `CREATE_REPLICATION_SLOT`, `DROP_REPLICATION_SLOT … WAIT` and `START_REPLICATION` went on after a
`statement_timeout`, and most of them after a cancel.

## Cause

Their waits were not watched.

## Fix

Every wait is, up to the transaction that gives a slot its position or removes it: the client is told the outcome of that one.
A cancel ends a stream.

## Test

`faults::a_cancel_or_a_timeout_ends_a_command_of_replication` in `protocol`.

## Cost

`statement_timeout` now limits these commands, as PostgreSQL's does not. It does not limit a stream.
