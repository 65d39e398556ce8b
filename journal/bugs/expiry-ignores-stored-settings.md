# Expiry's triggers ignored the stored time zone and search path

## How it showed
A database was set to `Asia/Tokyo`, and a trigger added up expired rows by `OLD.at::date`. It booked them on their day in UTC, unlike for any client's `DELETE`.
With a stored `search_path`, a trigger wrote to `public`'s table of the same name, or failed, so that no row expired.

## Cause
A sweep's session began with the defaults, and not with what `ALTER DATABASE` and `ALTER ROLE … SET` had stored.

## Fix
It takes the time zone, the search path and custom parameters as the table owner's login would. The default path follows the stored one, so triggers that relied on it still work.
A database's owner that lacks the table owner's rights chooses only the zone. Other parameters, such as `role` and `session_replication_role`, never apply.

## Test
`a_sweep_has_the_settings_that_its_owner_logs_in_with`, in `server/tests/expiry.rs`. It fails without the fix.

## Cost
A trigger that relied on UTC in such a database must say so. A node that still runs 0.2 sweeps with the defaults.
