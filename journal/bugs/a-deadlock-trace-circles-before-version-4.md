# A deadlock trace circles for ever before cluster version 4

**How it showed.** In the fault rig's new plan `upgrade`, a node of 0.4 stopped answering anybody, and logged nothing. Five more trials caught it again within two minutes:
its first shard was spinning in one turn, and `perf` showed `pass_trace_to_sibling`.

**Cause.** The first shard passes a trace for an attempt that it does not know to the shard that the attempt's number names. The number of another node's attempt, or an earlier
process's, can name any shard. Before version 4 a frame carries no shard, so the trace came back to the first, which passed it on again.
It took several cores, a cluster that was not finalized, and a trace for an attempt that had ended.

**Options.** A node's frames to itself could always carry their shard, but the other shards have no attempts before version 4. So the trace is now dropped until then, as 0.3 does.

**Test.** `before_version_4_a_trace_for_an_unknown_attempt_is_dropped`.

**What it costs.** Nothing.

It can no longer occur, since [no node runs below version 4](../cluster-version-5.md). The guard and its test were deleted.
