# The statistics count scripts, and not statements

**Found by** a tester of access, access-8 and access-9.

**How it showed.** One `CALL` counted as 11 and escaped the slow log, and one `COPY` as 3. The timeout of an `UPDATE` was charged only to the `SELECT` that was sent before it.

**Cause.** Each script was recorded as it ended. One that was stopped has no results, which read as a failure of its first statement.

**Fix.** A statement is recorded once, after its last transaction or piece. At first a timeout then counted for all of a script's statements, since an abort's message does not say which was running. But all nodes' counts are added up, so now its coordinator counts it.

**Test.** `a_statement_of_several_transactions_or_pieces_counts_once` and `a_timeout_counts_for_the_statement_that_was_running`, in `server/tests/statistics.rs`.

**Cost.** Several statements that time out before their coordinator has begun any, or at a coordinator of 0.4, count no error. Those that were not reached still count as calls.
