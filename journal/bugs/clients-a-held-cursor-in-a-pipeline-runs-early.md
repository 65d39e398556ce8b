# A held cursor in a pipeline ran too early

## How it showed

Outside a block, a pipeline declared a cursor `WITH HOLD` over a function that writes. The later statements of the pipeline saw those
writes, and they stayed though the cursor was closed unread. PostgreSQL makes them at the fetch or at the commit.

## Cause

A declaration outside a block was taken to be alone in its transaction, unless it came in a message of several statements.

## Fix

One that comes by Execute counts as alone only if the next message is a Sync.

## Test

`protocol/suspended.txt`, recorded from PostgreSQL.

## Cost

In a pipeline, such a cursor is now refused in the same rare cases as in a block.
