# Expiry's trigger deletes an unacknowledged row whose key has changed

Found by a tester of clients, clients-13 of 0.6.

## How it showed
With `publish = 'insert'` and a slot that had never been read, a row got another key, and a trigger of expiry deleted it.

## Cause
The outbox is searched for the row's present key, and the update had left no event.

## Fix
An update that changes a published table's key is always filed. A decoder drops it by the publication's operations, so there is no new format.
A row can also get its key while its table is out of the publication. So such deletes wait until the slots have passed any change of the table or of a publication, as they did for a rewrite.

A wrong guess: that the table's sending version would show the latter. Its rows are left out of the feed.

## Test
`a_trigger_of_expiry_deletes_nothing_that_has_got_a_new_key_unpublished`.

## Cost
An event for each such update. With `real_time_order` it also takes a ticket.
