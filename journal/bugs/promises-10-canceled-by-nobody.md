# A payment that nobody had canceled failed with 57014

## How it showed

In trials with overlapping faults, about one run in seven.

## Cause

After two lost primaries the gateway cancels a request. When the answer came it counted them again, and one had come back by then.

## Fix

The request remembers why it was canceled. And a connection reports 57014 only for an interruption that it has seen itself; any other cancellation from below is 40001.

## Test

`refusal::tests::an_abort_that_the_client_did_not_ask_for_is_no_cancellation`, which asserts the opposite of the old line. The race itself is scripted in `transaction/src/tests/requests.rs`.

## Cost

None.
