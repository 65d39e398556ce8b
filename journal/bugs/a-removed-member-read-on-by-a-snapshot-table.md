# A removed member went on reading and writing its tenant's rows

## How it showed
Found by a tester of the listed bugs, listed-2 of 0.6. The role named the table of members in `shardline.snapshot_tables`, was removed, and then zeroed a wallet that was made later.

## Cause
The snapshot served every read of that table in the transaction, whoever had written the query.

## Fix
Triggers, their conditions, checks and another role's `SECURITY DEFINER` routines run with the snapshot suspended, as foreign keys do.
A policy or a view is part of the statement's own plan, and one piece can read a table both for it and for the job. So the statement is refused, where its rights are checked (`validate::snapshot_guards`).
That follows the definitions through views, policies and functions. It is done again if a statement names tables while it runs.

To refuse the naming itself would have stopped jobs that never touch the guarded table, and could not see into dynamic SQL.

## Test
`access::snapshot_tables`.

## Cost
A trigger or a definer that reads a snapshot table locks its rows. With snapshot tables, a function is not sent whole to its partition, and a policy whose function has dynamic SQL is refused unless that is a definer.

## What a tester of the fix found
- A function's default arguments are in neither its footprint nor the policy's text, and were not followed (tenants-5).
- Naming a table counted every view that the job had read as written through (tenants-4). That check now runs only within a routine or a query, and for the privileges that the role has.
