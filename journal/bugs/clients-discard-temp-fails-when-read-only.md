# `DISCARD TEMP` failed in a read-only session

## How it showed

It got `25006` under `default_transaction_read_only`, although the session had nothing to discard. Pools send it to reset a connection.

## Cause

It was taken for a change of schema.

## Fix

It does nothing in a session that has made no temporary object.

Still open: a read-only transaction reads a snapshot and cannot write at all, so it cannot change or discard temporary tables, as PostgreSQL's can. That is in `session-differences.sql`.

## Test

`protocol/discard_temp.txt`, recorded from PostgreSQL.

## Cost

None.
