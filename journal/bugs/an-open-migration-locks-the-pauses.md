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
A second migration that pauses a table for the same slot waits for the first, past its `lock_timeout`. No fix has been tried.
The case is `tests/known-issues/cases/expiry/an-open-migration-locks-the-pauses.py`.
