# In a planned restart, psycopg raised `57P01` for a statement that had committed

Found by a tester of drivers, drivers-3 of the third tests of 0.7. 0.6 has it too.

## How it showed

With over 100 prepared statements, `execute()` raised `57P01` and its row was stored. The manual says to send such a request again, which pays twice.
HikariCP's `close()` did the same after `setTransactionIsolation`, and asyncpg's pool lost its connection after committed calls in the same way.

## Cause

Within one call, the driver follows the statement with a request of its own: it closes its oldest statement, or resets the session. A closing node answered whatever came next with `57P01`.

## Fix

`postgres/src/follow_up.rs` says what such a request is. A node that is restarting serves four of them, and then closes the session at its next real request. One that is cut off serves them too.
Wherever a session is closed with one unread, as after `pg_terminate_backend`, it gets no error at all. The driver then reports a broken connection, which is an unknown outcome.

A termination that comes in the instant between an answer and its follow-up still gives `57P01`, as in PostgreSQL.

## Test

`what_a_driver_sends_after_a_commit_is_served_before_its_session_is_closed` and `a_termination_does_not_answer_what_a_driver_sends_after_a_commit`.

## Cost

A restart can wait four seconds longer for a session that sends only such requests. A session that is terminated as its transaction ends can last a second longer.
