# A running statement is timed as an idle session

**Found by** a tester of connections, connections-6.

**How it showed.** `idle_session_timeout` cut off a committed `DELETE … RETURNING` after 2,540 of 20,000 rows. `idle_in_transaction_session_timeout` did not end clients that stalled outside a block.

**Cause.** The timeout was chosen only by whether a block was open.

**Fix.** A session is idle only from ReadyForQuery to its next message. A wait for `COPY` data, or for the client to take a request's answers, counts as in a transaction. A wait between other messages of the extended protocol has neither limit outside a block, as in PostgreSQL: a driver may prepare with Flush and then rest.

A first version let that timeout cut off the rows of a committed write, as a review found. Those are now never timed out.

**Test.** The three tests of stalled clients in `server/tests/requests.rs`.

**Cost.** A client that reads nothing of its results for a minute is closed by default, as the manual says.
