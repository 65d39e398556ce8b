# A sum or a split deadlocked with blocks at a hot row

Found by a tester of hot rows, hot-1 of 0.6. Release 0.5 has it too.

## How it showed

48 clients sent short blocks that queued for one account. A sum over that table, or a split, stopped every payment for 8, 17 and then 51 s, with no error.

## Cause

The job raised barriers, and waited for those who held a row of the table. One of them wanted the hot row, which was free. But older waiters were ahead of it, and the barrier held those up.
They held nothing that the job wanted, so no probe reached them. Each try ran out, and the next was three times as long.

## Options

- **Let probes follow a queue to a barrier, and have the waiters ahead pass it.** They would become holders that the job must then wait for, and each would need a probe.
- **A waiter at a barrier holds up nobody.** The cycle then cannot form, and no message is needed. This was chosen.

## Fix

`LockTable::goes_before` is the one rule for who keeps whom from passing. Raising barriers reconsiders every waiter. A phase of sharers no longer takes along those who are barred.

The tries still grow without a cap, since that is what lets the job outlast long blocks that always overlap.

## Test

`a_waiter_at_a_barrier_holds_up_nobody_that_the_barriers_owner_waits_for`, in simulated time. Without the fix its job never ends.

## Cost

While a partition has barriers, freeing a row looks at its whole queue, and not only at the front.
