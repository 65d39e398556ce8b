# A half-run procedure is called committed

Found by a tester of the core, core-2, in 0.4. **Open:** no fix has been tried.

**How it showed.** A procedure that says `COMMIT` got `08007` in its first part, with the hint "whole, or not at all". `shardline_outcome` said `committed`, with 1 of 5 payments made, in 2 of 2 runs.

**Cause,** by reading. `postgres/src/pipeline.rs` skips the procedure's own warning for its first part. Giving the later parts an id, for commit-2, would spread this to them.

**Test.** `tests/known-issues/cases/commit/a-half-run-procedure-is-called-committed.py`.
