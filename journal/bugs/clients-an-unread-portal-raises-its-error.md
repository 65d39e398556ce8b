# A portal that was never executed raised its error

## How it showed

After a Bind of `SELECT 1 / id FROM t`, the next `INSERT` got `22012`. PostgreSQL gives that only to the portal's Execute.

## Cause

Such a portal is run before the next statement that may write, to keep the rows of its Bind. Its error failed the transaction.

## Fix

It runs under a savepoint, and keeps for its Execute an error that comes of its rows, such as a data exception or a `RAISE`.
Others, such as a cancel, a lost lock or a refused right, still fail the transaction at once.

## Test

`protocol/unread_portals.txt`, recorded from PostgreSQL.

## Cost

The error that is kept has its code and message, but no detail or hint.
