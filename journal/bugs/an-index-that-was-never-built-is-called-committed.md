# An index that was never built is called committed

**Found by** a tester of the commit path, commit-1.

**How it showed.** `CREATE UNIQUE INDEX` got 08007 in an outage. `shardline_outcome` said `committed`, but there was no index.

**Cause.** The statement is several transactions, and the id was that of the first, which only declares the index.

**Fix.** Doubt about the first transaction or about a batch is 40001, since nobody will run the rest. Only the last transaction gives 08007. That alone did not pass the test, since a coordinator's lost reply does not say whether a backfill follows. So such a statement runs at its gateway.

**Test.** `an_index_whose_build_never_began_has_failed_for_certain`, in `server/tests/outcomes.rs`. No test reaches the batch's case.

**Cost.** The name may stay taken until the declared index is dropped as abandoned.
