# A restore gave back as NOT VALID a check that holds in its database's zone

Found by a tester of the fixes, leases-6. [A fix](a-restore-validates-a-broken-check.md) caused it.

## How it showed
In a database whose stored zone was Asia/Tokyo, `CHECK (at::date = d)` held for every row. The restore loaded them all, but left the check `NOT VALID`, and named it.

## Cause
The restore validates in UTC, and gives a database its settings only afterwards.

## Fix
A check that some row breaks in UTC is tried again in the zone that its database has stored.

## Test
`a_check_is_validated_with_its_owners_policies_and_in_its_databases_zone`, in `backup`.
