# A half-run procedure is called committed

Found by a tester of the core, core-2, in 0.4.

**How it showed.** A procedure that says `COMMIT` got `08007` in its first part, with the hint "whole, or not at all". `shardline_outcome` said `committed`, with 1 of 5 payments made, in 2 of 2 runs.

**Cause,** by reading. `postgres/src/pipeline.rs` skips the procedure's own warning for its first part. Giving the later parts an id, for commit-2, would spread this to them.

A tester of the commit path found that a later part's error had no id at all (commit-2): the warning replaced the whole hint.

**Fix.** Every part's 08007 keeps its id. Its message and hint give the part's number, and say whether the rest was left unrun. At first `shardline_outcome` still answered for that one transaction. Now the id has both facts too, and the answer is `incomplete after N` unless all of the procedure committed, or none. 40001, as for an index, would invite a second payment.

**Test.** The two tests `doubt_about_…`, in `server/tests/outcomes.rs`.

**Cost.** None.
