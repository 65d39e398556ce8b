# A planned restart waited for an idle session, and libpq did not try its next host

Found by a tester of clients, clients-4 and clients-9 of 0.6.

## How it showed

One asyncpg connection that had prepared a statement made every planned restart time out. While a node was closed, `psql` with several hosts failed at the first.

## Cause

- A session was closed only after a ReadyForQuery, and asyncpg's `prepare()` ends with a Flush.
- `57P03` came after AuthenticationOk. libpq moves on only for one that comes before.

## Fix

A session is closed whenever it has no statement, no open transaction and no unanswered commit. A closed node refuses a login before the password, and again before AuthenticationOk.
A client that ends every transaction with `COMMIT AND CHAIN` is always in one, and still holds a restart up.

## Test

`a_session_that_has_only_prepared_is_closed_and_libpq_goes_on_to_its_next_host`.

## Cost

None.
