# currval gave the number of a row that had not been fetched

## How it showed

After one `FETCH` from a cursor over `nextval`, or an Execute with a limit, `currval` and `lastval` gave the last row's number.

## Cause

The query runs to its end at once, and each draw became the session's.

## Fix

The draws are kept with the rows, and become the session's as those are fetched, or when a held cursor's transaction commits. A
cursor that PL/pgSQL opens is not covered.

## Test

`protocol/portals.txt`, recorded from PostgreSQL. The same statements gave the last row's number without the fix.

## Cost

24 bytes for each number that is drawn ahead, which the memory limit of cursors does not count. No format changes. Not measured.
