# A function's `SET session_authorization` ended its caller's role

## How it showed
Found by a tester of what the release relies on, outside-10 of 0.6. After the call, a tenant's transaction had the login's rights, and updated every city's wallets. PostgreSQL had the same hole until 15.9.

## Cause
The user was put back by an assignment, and assigning the user clears the role.
The same code took a plain `SET` for the function's own only if the script had no equal one, and then overwrote a later `SET LOCAL` with it. It did not know `RESET ALL`.

## Fix
A clause for the user counts as one for the role too, and each is restored without touching the other. A function's lasting assignments are kept apart until it returns. A parameter that any of them has changed is left as it is.

## Test
`sql/set_clauses.slt`, which PostgreSQL passes too.

## Cost
None.
