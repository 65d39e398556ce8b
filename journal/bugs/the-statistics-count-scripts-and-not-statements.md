# The statistics count scripts, and not statements

**Found by** a tester of access, access-8 and access-9.

**How it showed.** One `CALL` counted as 11 and escaped the slow log, and one `COPY` as 3. The timeout of an `UPDATE` was charged only to the `SELECT` that was sent before it.

**Cause.** Each script was recorded as it ended. One that was stopped has no results, which read as a failure of its first statement.

**Fix.** A statement is recorded once, after its last transaction or piece. At first a timeout then counted for all of a script's statements, since an abort's message does not say which was running. Then its coordinator counted the error, but those that were not reached still counted as calls. From cluster version 5 the coordinator tells the gateway how far it got (`Failure::CanceledAt`).

**Test.** `a_statement_of_several_transactions_or_pieces_counts_once` and `a_timeout_counts_for_the_statement_that_was_running`, in `server/tests/statistics.rs`.

**Cost.** A new kind of answer. Before `cluster finalize`, several statements that time out together all count as calls, and none as an error.

**Deferred writes.** One is waited for later, so its timeout counted for the last statement that had begun. Now each queued op keeps its statement's number, and a cancel names the earliest whose work is unanswered (`Attempt::unfinished_position`).
Several statements' ops can share one message. So from cluster version 6 a participant's answer to the poll for overdue work says which it is running (`WorkingOn`). To send each statement's ops apart would have cost every such transaction messages.
The test is `a_deferred_writes_timeout_counts_for_its_own_statement`.

Within the first 40 ms of a wait, or at a last agent, the coordinator knows only the partition. It used to name the first statement that it had sent there.
Now it says that it does not know, and the error counts under the text of the whole message. To ask the partition would delay the cancel by a round trip, just where one may be slow to answer.
The test is `a_timeout_of_an_unknown_statement_counts_for_the_whole_message`.
