# Beginning cluster version 6

## The problem
Release 0.5 had 75 gates in 63 files that chose an older way to send or write. They ran only beside 0.3 or 0.4, or in the simulator. Each was a second path through
the code of commits that later changes had to keep right.

## The options

| Option | For | Against |
|---|---|---|
| Keep the gates below SQL, as [version 5](cluster-version-5.md) did | The simulator writes old formats, and then opens them under faults | Every new rule must also hold on paths that no cluster can run |
| **Delete every old sender and writer** | One path. About 400 fewer lines | Old formats are now tested only by [the kept files](kept-releases.md) and by unit tests that write the old bytes themselves |

## What stays
- Every decoder of stored data: the trees of prepared branches, decisions and replies, and the log's `Records`.
- The checks on what an old log could not record, in `shard/start.rs` and `log/replay.rs`.
- The position of each variant. `Topic::Append`, `CutMessage::Paused` and `CutMessage::Resume` are no longer sent, and are ignored.

## What went with the gates
Three tests and two mutants (`first-shard-only`, `no-early-address`) checked only that a new format was held back before version 4. So did parts of four more tests.
A node that waits for a raise now names its zone in its greeting, which no release that can share a cluster with it misreads.
