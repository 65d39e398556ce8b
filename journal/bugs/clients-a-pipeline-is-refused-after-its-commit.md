# A pipeline was refused after it had committed

## How it showed

A pipeline had an Execute with a row limit, of a query whose volatile function reads a table, and then a write to that table.
The client heard `0A000` for the query and nothing of the write, which had committed. Release 0.2 did not do this.

## Cause

Rows that were worked out ahead are refused once a write has outdated them. That check was made wherever rows are sent, and a batch's
answers are sent after all of it has run, its commit included. The rows of the first Execute are not worked out ahead at all.

## Fix

Only a later Execute of the portal makes the check. Sending a batch's answers can now end only with `08007` or a closed connection.

## Test

The end of `protocol/suspended.txt`, recorded from PostgreSQL.

## Cost

None.
