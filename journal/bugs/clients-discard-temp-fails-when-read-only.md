# `DISCARD TEMP` failed in a read-only session

## How it showed

It got `25006` under `default_transaction_read_only`, although the session had nothing to discard. Pools send it to reset a connection.

## Cause

It was taken for a change of schema.

## Fix

It does nothing in a session that has made no temporary object.

If it has made one, a `DISCARD TEMP` that is a transaction by itself runs as one that may write. It reads nothing, and changes nothing that another session sees.

Still open: a read-only transaction reads a snapshot and cannot write at all, so it cannot change temporary tables, or discard them beside other statements, as PostgreSQL's can. That is in `session-differences.sql`.
Letting such writes through was tried and undone. As a block's first statement the write worked, but only by giving up the snapshot, so that a report would hold up payments.
After a read it got `40001`, as would every retry, which is worse than `25006`.

## Test

`protocol/discard_temp.txt`, recorded from PostgreSQL.

## Cost

None.
