# The statistics count scripts, and not statements

**Found by** a tester of access, access-8 and access-9.

**How it showed.** One `CALL` counted as 11 and escaped the slow log, and one `COPY` as 3. The timeout of an `UPDATE` was charged only to the `SELECT` that was sent before it.

**Cause.** Each script was recorded as it ended. One that was stopped has no results, which read as a failure of its first statement.

**Fix.** A statement is recorded once, after its last transaction or piece. A script that is stopped from outside counts as an error of all its statements, since the client gets a result for none. Telling which one was running would take a new field in an abort's message.

**Test.** `a_statement_of_several_transactions_or_pieces_counts_once` and `a_timeout_counts_for_all_the_statements_that_it_left_unanswered`, in `server/tests/statistics.rs`.

**Cost.** None.
