# A `TRUNCATE` wipes another share's later rows

Found by a tester of clients, drivers-12.

## How it showed
Two shares went into one table. Both slots had acknowledged everything, and it had 52 of 100 rows.

## Cause
Each share is sent the whole table's `TRUNCATE`, and the protocol has no other kind.

## Fix
The statement is refused if a publication with a `shardline_share` filter would send it. Other row filters behave as in PostgreSQL.

## Test
`a_table_is_not_truncated_while_a_share_of_it_would_be_sent_that`.

## Cost
It is refused too where the shares go to different tables.
