# Open: a restore gives back as NOT VALID a check that holds in its database's zone

Found by a tester of the fixes, leases-6. [A fix](a-restore-validates-a-broken-check.md) caused it.

## How it showed
In a database whose stored zone was Asia/Tokyo, `CHECK (at::date = d)` held for every row. The restore loaded them all, but left the check `NOT VALID`, and named it.

## Cause
Probably the validation does not use the database's zone.

## What was tried
Nothing. The fix stays, since a broken check that passes for valid, unnamed, is worse.

## Test
`tests/known-issues/cases/remainders/a-restore-judges-a-check-in-another-zone.py`.
