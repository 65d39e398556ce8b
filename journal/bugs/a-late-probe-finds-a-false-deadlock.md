# A late probe found a deadlock that never was

## How it showed
Two of 8,300 blocks on hot rows got 40P01 while nodes were killed, though they could not have deadlocked. Those two were not traced, and 23,000 more blocks under kills showed none. This cause was found by reading, and then forced.

## Cause
A waits for B, which waits for C. A's probe passes B, and is delayed. B ends, say with its node. A goes on, and locks a row that C then asks for. The probe arrives, finds C waiting for A, and picks C.
Only the victim's wait was checked to be still there.

## Fix
A probe whose victim is another transaction, which may not be retried unseen, goes on to its initiator. It takes effect only if that is still in the wait that sent it.

## Test
`a_probe_from_a_wait_that_has_ended_finds_no_deadlock`, in `transaction/src/tests/waits.rs`. It fails without the fix.

## Cost
Such a deadlock ends two messages later. The messages are the old ones, but their new use begins with cluster version 3.

## What is left
If B ends while a probe is on its way, and A and C do wait as it found them, there is still a victim. That takes transactions that lock in conflicting orders, and would have deadlocked a moment earlier.
