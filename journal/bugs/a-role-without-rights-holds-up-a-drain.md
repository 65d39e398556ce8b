# A role without rights holds up a drain

## How it showed

A role that could only log in ran `BEGIN READ ONLY DEFERRABLE`, and then `SELECT 1` every second. `cluster drain` waited until it committed.
That came with [the wait for clients that are served](a-move-ends-a-block-that-is-not-idle.md). In 0.2 the same role could do it with `pg_sleep`, or with a temporary table.
Payments did not wait meanwhile, and nor did the copies that a failover rebuilds.

## Cause

A move waited for every transaction that was in use, whoever ran it. A snapshot and a temporary table need no grant.

## Fix

Each step notes whether the session's role may come at any lasting rows (`Database::may_use_rows`). It may if it has a right to a table, a view or a `SECURITY DEFINER` routine,
may create objects or replicate, or is a member of another role. A transaction that never had such a role is ended, with `40001`, if it is in a move's way and a second old.
At first that was 10 s, by which it could delay each round of moves with one transaction after another.

## Test

`a_role_without_rights_does_not_hold_up_a_drain`, in `server/tests/membership.rs`. Without the fix its drain times out.
`a_role_without_rights_is_not_waited_for_as_long_as_an_idle_block` fails with 10 s.

## Cost

Such a role's transactions on catalogs or temporary tables that last over a second can fail during a move. A lookup for each step. No format changed.

## What is left

It can delay a round of moves by that second. Less would fail its ordinary queries of the catalog. A role that may read any table is waited for like any report.
