# Changing two column lists stops a slot for good

Found by a tester of clients, drivers-1.

## How it showed
Two publications of one slot got the same new list in one transaction. The stream failed with `0A000` at every start.

## Cause
A decoder is built after each statement, and refused the state between the two.

## Fix
Only a row of that table fails, and only while the lists still differ as the stream starts. So a row that was written between two migrations no longer stops the slot either, as it does in PostgreSQL.
It is sent with the columns that all lists had, and those that one had and all have now. Their union could give a column that one filter's rows withhold, and their intersection could drop one in silence.

## Test
`different_column_lists_stop_a_slot_only_at_a_row_and_until_they_agree`.

## Cost
None was measured. A stream keeps its first schema until that changes.
