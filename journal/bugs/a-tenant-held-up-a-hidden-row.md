# A tenant held up rows that its policy hides

## How it showed
Known since row security was built (known-30 of 0.6). An open block named or scanned another tenant's row, and that tenant's payments waited for as long as it stayed open.

## Cause
A row is locked before its policy is tested. The lock cannot just be dropped, since the row could then come into view before the block commits.

## Options
None of the first three was built.

| Option | Why not |
|---|---|
| Lock only the key, and have writers of a policy's columns lock exclusively | It still stops a payment that begins with `FOR UPDATE`, and does nothing for a scan |
| A lock of its own for a row's tenant | Every route of a write must take it, and one that forgot would break serializability |
| Read without a lock, and validate at the commit | A scan would have to be repeated, and a commit that waits would hold the rows again |
| Keep the lock, and end the holder once it is in the way | Chosen. A mistake costs a wait or a retry, and no answer |

## Fix
A block's gateway keeps each scan's policy, with the values that it then had. A partition sends it the row that another has waited 0.25 s for.
If every read of that table hid the row, the block gives way or gets `40001` (`participant::hidden_rows`).

## Test
`access::hidden_locks`.

## Cost
Such a block used to commit. One that has searched is spared while it is busy, or a long job could never finish beside payments.
A block that has scanned a whole table and is idle is also ended for an insert of its own tenant's, since the partition does not have the new row.
In a database with row security, each scan of a block copies its policy's conditions.

## Still open
The gateway cannot tell what was hidden if the policy calls a function or a subquery for each row, or if a function ran whole on another partition. A one-shot transaction is not ended either.
[The case](../../tests/known-issues/cases/a-tenant-locks-a-hidden-row.py) has the first.
