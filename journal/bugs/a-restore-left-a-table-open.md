# A restore opened a table that lacked a policy, and validated checks without policies

## How it showed
Found by a tester of access, access-2 of 0.6, and by a reviewer, review-6. A restrictive policy could not be made, and a role then read the rows that it had hidden. A check whose function reads a table with row security came back `NOT VALID`.

## Cause
A dump has the privileges first and the policies last, after the validations.

## Fix
The restore [reorders the dump](../restoring-past-faults.md): guards, then privileges, then owners' code.

## Test
`a_table_that_lacks_a_guard_stays_closed` and `a_check_is_validated_with_its_owners_policies_and_in_its_databases_zone`, in `backup`.

## Cost
None. The privileges take fewer statements than before.
