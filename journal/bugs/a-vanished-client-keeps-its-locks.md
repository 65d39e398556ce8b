# A vanished client keeps its locks

**Found by** a tester of outside services, outside-10.

**How it showed.** A client's machine fell silent while an answer was due. After 100 s its session still held its advisory lock.

**Cause.** Linux sends no keepalive while data is unacknowledged.

**Fix.** At each keepalive interval a connection asks the kernel how long its data has gone unanswered, and shuts its socket at the keepalives' own limit. A default for `TCP_USER_TIMEOUT` is less code, but also ends a live client whose window is full, such as `pg_dump` into a slow pipe.

**Test.** `a_client_that_vanishes_while_it_is_owed_an_answer_is_ended_but_not_a_slow_one`, in `server/tests/requests.rs`.

**Cost.** A small task for each connection, and a system call every 10 s.
