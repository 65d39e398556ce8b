# A cursor gave its caller the rows of the role that opened it

## How it showed
Found by a reviewer, review-3 of 0.6. Under a policy on `current_user`, a rider fetched all the cards from a cursor that a `SECURITY DEFINER` function had returned. `DECLARE` and then `SET ROLE` did the same.

## Cause
In a policy, `current_user` becomes a constant, so that it can name a key. Cursors found out that they depend on the role by searching the plan for the call.

## Fix
The binder notes that it has put the name in, and statements and routines keep that fact beside their plans. A fetch by another role gets `0A000`, as it does if the query itself asks for the role.
A mark on the scan would not do: a policy that comes to `false` leaves no scan.

## Test
`access::sessions::rows_that_a_policy_chose_by_the_name_of_one_role_are_not_given_to_another`, and the next test for portals.

## Cost
That fetch is refused, where PostgreSQL gives the fetcher's rows.
