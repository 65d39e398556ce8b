# A query of several transactions said that nothing was written

Found by a tester of clients, as a lead.

## How it showed
One message held `BEGIN; … COMMIT; BEGIN; … COMMIT`, and its second transaction got `40001` with the hint "Nothing was written". psycopg shows only the error, so its user would send the first transaction again.

## Cause
The hint speaks of one transaction, and only a procedure's was reworded.

## Fix
After a query has run a `COMMIT`, that hint and that of `08007` say that its earlier commits stay. `shardline_outcome` still answers for the one transaction, as the hint says: unlike a procedure's, these are the client's own.

## Test
`a_query_that_has_committed_a_part_does_not_say_that_nothing_was_written`.

## Cost
None.
