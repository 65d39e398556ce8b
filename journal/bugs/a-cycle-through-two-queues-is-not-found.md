# A cycle through two lock queues was not found

Found by a review of the lock table, listed-60.

## How it showed
Two blocks each read a row, and then queued behind a writer that waited for the other. Nothing moved until a writer's turn to yield came, which after a long wait takes seconds.

## Cause
A trace followed only holders, so it stopped at the second queue. And none was started: only the writers waited for those blocks, and a waiter that holds no lock sent no probe.

## Fix
A trace follows the waiters ahead of one that no holder blocks. A waiter without locks sends probes from its second round on, unless those behind it must wait for the holder anyway. One writer then yields, and there is no victim.

## Test
`a_cycle_through_two_queues_is_found`, in `transaction/src/tests/waits.rs`. It fails without either half.

## Cost
Those probes. As before, no trace is sent past a waiter that is due to yield within 20 ms anyway.
