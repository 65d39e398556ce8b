# Opening a cluster that is too old to run

**Problem.** One check, `Release::check`, decided both whether two nodes may share a cluster and whether a log may be opened. It allowed one version back.
So 0.3 refused the directories of cluster version 1, and beginning version 4 would have refused 0.2's too. Their owners would have needed every binary in between.

The decoders were never the obstacle, since no released type changes. What a release cannot do is *keep to* the old formats once its gates are deleted.

## Options

None was timed; the choice is about what an operator's mistake costs.

| Option | Outcome |
|---|---|
| Keep every gate, and run at any version | 62 gates in 47 files for one release, and old paths that lose payments. Rejected. |
| An offline `upgrade` command for each directory | Not built. It cannot know whether the other nodes have stopped, and a half-finished run leaves no binary that starts them all. |
| Raise at startup unless an old node answers | Not built. After a power cut nobody answers, so the one machine with a new package would shut itself out of its cluster. |
| **Write nothing until every member has greeted with the new release** | Chosen. A cold start needs nearly all the members anyway. A dead one needs `cluster forget`, as after any power cut. |
| Raise to the latest version | Not built. The oldest leaves `cluster finalize` as the one last step of every upgrade, and that is where failed rebuilds are reported. |

Waiting needs no state of its own: it is `version < release.oldest`. The hello must give the *old* version. With the new one, a 0.3 node at version 2 would adopt it, which is a finalize that nobody ordered.

## Two gates were about stored data

- Releases before 0.3 drew an incarnation wholly at random. Now its high bits name the log, and other bits mean an emptied disk. Suppose that 0.2 restarted two nodes and was stopped before they recovered.
  With that gate simply deleted, both count as emptied, and intact partitions are refused. So replay collects the incarnations that old writes name, and recovery exempts just those.
  Exempting the whole first recovery would not outlast a crash, and a new log entry could not be read by 0.3, which may run at version 3.
  A checkpoint could drop the old writes, so a node takes none until its first partition has recovered.
- Those releases wrote no `place` file, so an old log is never taken for a copy.

## Rebuilding

The primary of partition 0 rebuilds outdated tables once, if its log has old writes. `cluster finalize` does it again, and so covers a crash.

The checks in `execute/write/outdated.rs` stay. They could go if an outdated unique index took no new keys, and its table no new children.
But a rebuild can fail, on a duplicate or for lack of memory, and 0.3 lets such a table take payments meanwhile. An upgrade would have stopped them.

## Tests

`replication/tests/versions/raises.rs` has orders of start, crashes, lost nodes and the mistaken rolling upgrade. Six rules were each removed by hand, and a test failed each time.
The simulator's seeds from 200,000,000,000 raise a cluster that lost power under load. Both use today's code under an old number.
`a_cluster_that_was_killed_under_load_is_opened_by_this_release_alone` uses a real binary. It passed with those of 011d0dc2, f939824 and bcdd59e6.

## What is left

- A waiting node learns no addresses from its peers. If all have changed, some node must be joined by every other.
- A `cluster forget` is not durable until the raise. After a restart the node says again whom it waits for.

## Attack

Clusters of 011d0dc2 and f939824 were killed under payments with a hot row, changes of the schema and a node being added, which splits partitions. In one run each they were then opened with four more kills,
an old copy of one directory, an empty one, a forgotten node, and a version 2 directory put back after `cluster finalize`. Payments and balances were exact, and so was the slot in the three runs that had one.
