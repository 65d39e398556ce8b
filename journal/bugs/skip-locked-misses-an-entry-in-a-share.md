# `SKIP LOCKED` missed an acknowledged row that nobody had locked

Found by a tester of hot rows, hot-4 of 0.6.

## How it showed
A client paid into a split counter, and then looked for its own new row by an index that begins with the counter's key. About one time in forty it found none.

## Cause
The index entry travels in a share, which stays open while any of its transactions waits. A scan without locks waited two commit times for outcomes, and then read on.

## Fix
Such a scan first waits until the shares that hold its range have ended. A share evicts its stragglers, so that wait is short. After 10 s the transaction is retried, or gets `40001`.

## Test
`a_scan_without_locks_sees_an_acknowledged_entry_whose_share_has_a_straggler`, in `transaction/src/tests/shares.rs`.

## Cost
Such a scan can wait six commit times and more, in place of two.
