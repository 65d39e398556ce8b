# Under overload, asyncpg's pool raised `40001` for a statement that had committed

Found by a tester of clients, clients-11 of 0.6.

## How it showed

Beside 8,000 clients, 26 of 75 calls that raised `40001` had stored their row.

## Cause

The pool resets a session with `SELECT pg_advisory_unlock_all(); CLOSE ALL; UNLISTEN *; RESET ALL`, and raises that message's error as the call's. The message passed admission like any other.

## Options

- **Admit whatever touches no table.** That includes `generate_series` and any costly expression, which are load.
- **Admit only what gives something back.** This was chosen: unlocking, `UNLISTEN`, `DISCARD TEMP`, and a `set_config` that is a whole transaction.
  A `set_config` that begins a longer transaction still waits, or every tenant's payment would pass admission behind it.

## Fix

`only_tidies` in `dispatch/pass.rs`. It is asked only when no slot is free. A simple query that names those functions is parsed before it queues.

A tester of drivers then showed the same harm with no overload (drivers-10). The reset is a block of two steps, and a failover between them gave `40001`.
So a session now runs those statements itself, with no partition. The first fix did that only if it held no lock and listened to nothing, which a tester of contended rows found (contention-4 of 0.7).
`UNLISTEN *` still takes effect only at the commit, for which it opens a block that has run no step.

## Test

`a_message_that_only_tidies_its_session_is_never_refused`, `a_pools_reset_needs_no_partition` and `a_pools_reset_gives_back_locks_and_channels_without_a_partition`.

## Cost

Under overload, a simple query with `set_config` is parsed before it is refused.
