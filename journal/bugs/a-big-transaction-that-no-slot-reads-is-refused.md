# A big transaction was refused for the sake of slots that do not read its tables

## How it showed
With `--max-feed-bytes 8MB` and a consumer of `payments`, one `UPDATE` of 40 MB in another publication's table got 54000. So did one in another database.
The case of promises-7 wants both the update and the consumer to go on, and so could not run.

## Cause
[The first fix](schema-3-one-transaction-ends-every-slot.md) asked only whether there was any slot. Events are dropped table by table, so a slot loses nothing by those of tables that it does not read.

## Fix
A branch counts its events by table. Only those of tables that a valid slot may deliver count towards the refusal, by the transaction's schema or by the committed one. The rest are filed, and go when the slots
have passed them or the node drops them, as they do when there is no slot. A slot that has never been read counts for every publication of its database. Before cluster version 3 outboxes are trimmed whole, so there all events count.

## Test
`other_writers_cost_no_slot_its_place` in `server/tests/feed.rs`, which fails without the fix. It used to demand the refusal for the unread table, and now demands it for the slot's own, also if the transaction goes on to drop that or take it out of the publication.

## Cost
Such a transaction can take a node over `--max-feed-bytes` for about 5 s. Meanwhile other big writers of published tables wait, and readers must page past its events. A slot that is later read with that publication gets 55000 if they were dropped.
Each event is decoded once more, for its table. Speed was not measured.
