# A move ends a block whose client is fetching from a cursor

## How it showed

A client fetched ten rows a second from a cursor while another node was drained. The fetches went on, and its next query got `40001`. So did a report that ran `SELECT 1` every second.
A move may end only a block whose client has been idle for 10 s (promise 46). 0.2 does the same.

## Cause

The idle time was counted from the last answer of a partition. A fetch of rows that the node already has asks no partition, and nor does a statement on a snapshot that reads no table.
Since [a move follows the edges of waits](a-move-waits-for-an-idle-blocks-waiter.md), such a block could be ended though none of its own partitions moved.

## Fix

It is counted from the end of the last step, or from when the connection last began to wait for its client, as `idle_in_transaction_session_timeout` is.

## Test

`a_drain_waits_for_a_client_that_fetches_from_a_cursor`, in `server/tests/membership.rs`, and `a_drain_does_not_end_a_report_whose_steps_call_no_partition`, in `transaction/src/tests/moves.rs`.
Both get the error without the fix.

## Cost

A move waits for such a block, as it does for any other that is in use. No format changed.
