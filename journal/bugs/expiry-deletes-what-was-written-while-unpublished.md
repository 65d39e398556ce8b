# Expiry deleted what was written while a table was unpublished

Found by a tester of the fixes, answers-3, with its leads.

## How it showed
One transaction took a table out of its publication, wrote 100 rows and put it back. They were never sent, and expired.
A rename, a row filter or an attach paused nothing for Debezium or `pg_recvlogical`. And a subscription could forget its tables unseen:
`SET PUBLICATION` to another, `DISABLE` before a worker has read that, and back without a refresh.

## Cause
Three functions each knew some events, and some consumers. Two compared with the start of the transaction, as if it had written nothing.

## Fix
There is one comparison, in `expiry/sending.rs`, for each slot and each table that a change of schema touches: how was it sent under the *baseline*, and how now?
The baseline is the schema under which the transaction may last have written. It moves on whenever the transaction has written here, or sent any job to a partition, since its last change of schema.
A slot that has not named its publications is compared for each.

A subscription that is refreshed asks for its publications' tables, under its own `application_name`. That now counts as its slot's switch to those publications.

| Not chosen | Why |
|---|---|
| Always pause | A migration that drops and makes a publication would stop expiry each time |
| Ask the partitions whether the table was written | It is exact, but is a new message, and so a new cluster version |
| Refuse the write | It is right if the table stays out |

## Test
`rows_that_a_transaction_writes_while_their_table_is_unpublished_do_not_expire`, `any_consumers_table_is_paused_when_it_is_sent_in_another_way`
and `a_subscription_that_lists_other_publications_has_forgotten_its_tables`. `no_row_is_ever_in_neither_database` takes six such detours with a real PostgreSQL.

## Cost
A resume is needed after a transaction reads or writes any table while this one is out; after a rename, a new filter or a table that joins with rows, for any consumer;
and where a second subscription of the same name lists other publications. Before `cluster finalize`, a change of an expiring table's filter or `publish` gets `55000`.

## What is left
Before `cluster finalize` no pause can be stored, so a rename or an attach at that time pauses only a PostgreSQL subscriber's table.
