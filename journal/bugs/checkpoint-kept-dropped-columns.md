# `CHECKPOINT` kept the values of dropped columns

## How it showed

Found by a tester who ran a wallet service, user-1 of 0.6. An address that an update had overwritten stayed in both replicas' logs, if the table had once had an index on `lower(email)`. A dropped column stayed even after each row was updated by its key.

## Cause

An index on an expression keeps its value in a hidden column. Dropping a column, hidden or not, changes only the schema, and an update in place keeps the bytes that it does not assign.

## Fix

`CHECKPOINT` first goes through each table that has such a column, and writes NULL there (`sql/src/erasure`). It looks for the rows without a lock, and waits for a row only while it holds none.
Clearing in updates was rejected: it would miss rows that are never updated, and additions under an escrow lock.
It also drops the temporary tables of sessions whose node has died.

## Test

`encryption::erasure`, which searches the nodes' whole directories.

## Cost

Each `CHECKPOINT` reads those tables again, cold rows included, since nothing records that they are clear. The batch is a new step, so before `cluster finalize` it only warns.
