# A request of many transactions is not stopped

**Found by** a tester of connections, connections-4 and connections-5.

**How it showed.** 21 of 24 cancels of a script of short transactions were dropped. A procedure that commits went on after its client was killed, and kept its advisory lock.

**Cause.** Each transaction took the cancel, even if it then committed, and began the second of grace anew.

**Fix.** Both belong to the request. A cancel stays until the client gets an error or ReadyForQuery, and the grace is kept in the connection. Each later script of a request looks for both before it starts.

**Test.** `a_cancel_stops_the_rest_of_a_request` and `a_hang_up_stops_a_request_of_short_transactions`, in `server/tests/requests.rs`.

**Cost.** A poll of the socket before each script of a request but its first.
