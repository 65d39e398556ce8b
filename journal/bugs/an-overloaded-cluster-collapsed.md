# An overloaded cluster collapsed

**How it showed.** After a zone's loss at Kestrel's peak, 200 machines fell from 220,000 a second to under 40,000, and stayed there when the zone returned.

**Cause,** as far as the simulator shows. A few nodes were sent more packets than their network could carry, and nothing made a node send fewer. Every client came to wait for those, and their polls and probes took the place of payments.
Flow control did not help: its windows leaked once a queue was longer than two commits.

**Options.** [The journal](../metastable-overload.md) has each with its figures. Fewer questions alone only slowed the fall.

**Fix.** Beyond 32 nodes, a node with a queue coalesces its packets, questions to a busy node back off, and windows hold.

**Test.** The scale simulator's `overload` scenario demands 68,000 commits in its second second. The same load got 35,000 without the fix. `tests/overload.rs` in the transaction crate has the single rules.

**Cost,** all beyond 32 nodes. A node whose pongs are late delays each message by up to 15 ms. So it does for up to two minutes after a path has become longer for good.
A deadlock at a partition with a queue is found up to 0.4 s later, or 1 s if its pongs are overdue too. A lost word of an abort leaves its locks for 0.35 s, not 0.1. A busy shard's commits take two more hops.
