# An open migration kept a subscriber from resuming

Found by a tester of clients and connectors, wires-8. 0.4 does not have it.

## How it showed
While a block that had renamed one published table was open, a subscriber that connected again got nothing of any table.

## Cause
Each start edited its slot's pause, though it had no table to add, and the block had locked that row.

## Fix
An edit with no tables is left out.

## Test
`a_subscription_resumes_beside_an_open_migration`.

## Cost
None.

## What is left
Since 0.6 a migration locks no pause: it raises its own table's version, which ends [the owner's permission](../expiry-permission.md). The wait remains only before `cluster finalize`. The test is `migrations_and_slots_do_not_wait_for_each_other_to_end_a_permission`.
