# A big answer is lost in a failover

**Found by** a tester of the commit path, commit-3.

**How it showed.** One node was killed as a `DELETE … RETURNING` of 12 MB committed. Its client, on another node, got 08007 and no rows.

**Cause.** A reply could travel up to 32 MiB, but was saved for a resend only up to 1 MiB.

**Fix.** A transaction that may write, and whose reply is too big to save, runs at its gateway.

**Test.** `the_rows_of_a_big_committed_write_outlast_its_coordinator`, in `server/tests/outcomes.rs`.

**Cost.** Such a transaction is first run in vain at its coordinator.
