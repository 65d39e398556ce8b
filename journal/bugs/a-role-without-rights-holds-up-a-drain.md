# A role without rights holds up a drain

## How it showed

A role that could only log in ran `BEGIN READ ONLY DEFERRABLE`, and then `SELECT 1` every second. `cluster drain` waited until it committed.
That came with [the wait for clients that are served](a-move-ends-a-block-that-is-not-idle.md). In 0.2 the same role could do it with `pg_sleep`, or with a temporary table.
Payments did not wait meanwhile, and nor did the copies that a failover rebuilds.

## Cause

A move waited for every transaction that was in use, whoever ran it. A snapshot and a temporary table need no grant.

## Fix

Each step notes whether the session's role may come at any lasting rows (`Database::may_use_rows`). It may if it has a right to a table, a view or a `SECURITY DEFINER` routine,
may create objects or replicate, or is a member of another role. A transaction that never had such a role is ended, with `40001`, if it is in a move's way and 10 s old.

## Test

`a_role_without_rights_does_not_hold_up_a_drain`, in `server/tests/membership.rs`. Without the fix its drain times out.

## Cost

Such a role's long work on catalogs or temporary tables can fail during a move. A lookup for each step. No format changed.

## One transaction after another

It could still delay each round of moves by 10 s, as a reader of the journal listed in listed-48. A role now has one grace, of 6 s. Once a transaction of its has been ended for a move,
its others on that shard get a second, until it has been in no move's way for a minute. `a_role_without_rights_has_one_grace_for_all_the_moves`, in `transaction/src/tests/moves.rs`, was seen to fail.
The cost is that such a role's transaction of 6 to 10 s can now fail in a move. A role that may read any table is waited for like any report.

A second in place of the 10 s was tried, and undone. A drain then gave `40001` to blocks of 1.2 to 1.4 s that only read catalogs or filled a temporary table, as a monitor's role may.
A planned move should fail no transaction of another node's clients, and that matters more than a delay which no payment feels.
`a_drain_waits_for_a_few_seconds_of_work_on_catalogs_and_temporary_tables` fails with a second.
