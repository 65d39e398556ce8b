# A portal saw what was written after its Bind

## How it showed

A query was bound to a portal, its transaction then updated the rows, and the portal returned the new values. If the update was
rolled back to a savepoint, the portal was closed. A portal could also have the name of a cursor, and was then described by the
cursor's columns.

## Cause

A portal was first run at its first Execute. Portals and cursors were kept apart.

## Fix

Before a statement that may write, the portals that only read are run, and keep their rows. A name that is in use by the other kind
gives 42P03, and Close ends a cursor too. For a portal whose own query writes, see
[the next](clients-portal-with-effects-reads-late.md).

## Test

`protocol/portals.txt`, recorded from PostgreSQL. The same messages gave other answers without the fix.

## Cost

Such a portal holds its rows in memory sooner, and an error in its query is reported for the statement that made it run. Not measured.
