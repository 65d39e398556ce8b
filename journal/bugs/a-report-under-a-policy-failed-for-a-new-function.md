# A report under a policy failed when a function was replaced

## How it showed
Found by a tester of the core, core-3 of 0.7, as a regression from 3fa49e3f. `SELECT sum(id), rate() FROM fares` got `40001` beside `CREATE OR REPLACE FUNCTION rate`, if `fares` had any policy.

## Cause
A snapshot must not run an old edition of a policy's function. `check_borrowing` took any call after the use of a table with policies for such a call.

## Fix
It does so only if one of that table's policies uses some other object.

## Test
`access::snapshots::a_policy_that_calls_nothing_fails_no_report_for_a_replaced_function`.

## Still open
With a policy that does, or through another role's view, a one-shot report still gets the `40001`, and is not run again on a new snapshot.
The script would have to end as stale instead of with an error. That was not tried.
