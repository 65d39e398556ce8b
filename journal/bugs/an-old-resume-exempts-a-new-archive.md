# An old resume exempted a table from a new archive's pause

Found by a tester of clients and connectors, wires-6. 0.4 has it too.

## How it showed
A table was resumed while an archive's publication had no slot. That was dropped and another made, and 100 of 100 rows expired before its subscription.

## Cause
The exemption names no publication, and was never removed.

## Fix
It is removed when the table comes into an archive's publication that it was not in.

## Test
`a_resume_does_not_hold_for_a_later_archive`.

## Cost
None beyond that pause.
