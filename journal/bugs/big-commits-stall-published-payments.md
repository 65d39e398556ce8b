# Big commits stalled payments to published tables, and were refused with no slot

## How it showed
Ten transactions, each under half of `--max-feed-bytes`, committed together. One-row inserts then waited for 2.3 s. And a big `DELETE` of a published table got 54000
though there was no slot to protect. Both came with the fix of schema-3.

## Cause
Each big transaction found room by itself, and together they passed twice the limit, where small ones waited too. The refusal never asked whether there is a slot.

## Fix
Above twice the limit, small transactions may add the limit's worth before they wait, whatever others have added. A transaction that is too big asks for the slots,
and is refused only if one is not lost.

## Test
`payments_do_not_wait_for_big_transactions_that_commit_together` and `no_transaction_is_too_big_for_a_feed_that_has_no_slot`, in `server/tests/feed.rs`. Both fail without the fix.

## Cost
The outboxes can take one more limit's worth for a few seconds. With no slot, each job of an oversized transaction that publishes makes a request to partition 0 (not measured).
A slot that is made while such a transaction runs has the usual 5 s to fetch it.
