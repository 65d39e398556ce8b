# The archive

## The problem

A backup goes through one connection at 13 MiB/s, and starts again at any failover. A wrong `DELETE` could not be undone, and nothing outlived the region.
Since [every record has a clock](tickets.md), the records up to one reading are a state that a power failure could have left. So the archive need not understand transactions. It cannot skip records either,
since [a commit may only name its slot](the-stream-and-the-slots.md): a restore applies all of them to `Rows`, and ordinary recovery does the rest.

The manual is [docs/operating/archive.md](../docs/operating/archive.md), and the layout is in `crates/archive/src/format/mod.rs`.

## Shipping

Once a second a thread asks each shard to close its partitions' clocks and hand over their durable records. It stores one segment, and then its own manifest.

| Question | Choice | Other options |
|---|---|---|
| How does a backup know what to keep? | The primary logs a *mark*, a row with the last archived record. Learners, replays and other shards get it with the rows | A message would need a twin for each of those |
| Where is it kept? | In a backlog beside the tail, at one copy a record. The shipper shares its buffers | The tail's length and base steer readmission, checkpoints and snapshots |
| And through a checkpoint? | It logs up to 4 MB of backlog | Holding the log back lets an absent archive fill the disk |
| And a move? | The backlog goes ahead of the snapshot, and a replica that has led ships the rest of what it has | Moves would wait for the archive. The second half alone [left gaps](bugs/a-drain-a-restart-or-a-split-leaves-a-gap-in-the-archive.md) |
| What says that nothing more comes below a clock? | The last record's own clock, since clocks never fall along a log | A separate promise, which a former primary could not give |
| Who knows the restorable point? | Whoever reads the manifests. Each has one writer | Gathering it up the tree of reports needs a message, and a fenced writer. A restore must read manifests anyway |
| Which partitions must an instant have? | As many as the system partition's log had by then. A new one is marked as its first term begins, and so needs no base | Requiring all makes one late child spoil every earlier instant |
| Where is the setting? | In the catalog, with its cluster's id, and set by the admin token | Flags need restarts. A SQL function would let a role name files on the nodes |

A manifest lists *spans* of records, not segments, so it grows only with failovers and bases. Spans join by record id, and may overlap. If a shipper finds records missing, or an accepted loss, it takes a new base.
After a quick move that base is needless, since the former primary fills the hole. So gaps are reported from the manifests, never from what a shipper believes.

Bases are objects of 8 MB, not multipart uploads, whose leftovers no listing shows. `object_store` asks a metadata service for credentials if it has none, so it is always given some.

## Time

One fast clock drags every hybrid clock ahead, and once it is mended they all but stand still. Each segment has its node's time of day beside the clock, [ten times a second](bugs/a-restore-into-an-outage-is-early-or-late.md). A time is found by bisecting up to seven nodes' segments, and taking the median.
That is not enough by itself: a node that is an hour slow is the only one to have seen a time an hour ago. So it must also be the median of those that were shipping at the resulting clock.
Pruning counts back from the latest restorable instant by the same vote.

## Restoring

| Option | Against |
|---|---|
| Recover in the tool, and `COPY` | One machine would hold every row |
| Rehash into the target's partitions | Prepared branches, shares and counters name partitions, so recovery would have to come first |
| Bootstrap with rows | Logs gigabytes from a shard's thread, and adds a state to the epochs' protocol |
| **Each node writes the log that it would have had, and restarts on it** | The rows are read twice, and both replicas fetch them |

`Genesis` makes those logs, with the original's partitions placed on the target's nodes. They split afterwards if they are too few. Nothing is replaced until every node has its log.
A node that has yet to switch is in another cluster, so it cannot be taken for one with an empty disk. That is why the target must be bootstrapped.

`--table` gives the same writes to a node in the tool. Dropping the other tables' rows outright would not do, because a prepared branch may add to one as it commits. So locked rows stay.

## How it is checked

| Where | What |
|---|---|
| `crates/server/tests/archive` | The commands, damaged and missing pieces, clones, and an instant every 0.3 s through faults. `make test-s3` uses MinIO over plain HTTP |
| The simulator | Its own shipper, on the nodes' real marks, backlogs and `Genesis`. No two records follow one, clocks never fall, no fault leaves a gap, and a restored world has a set of commits that is closed under what they read |
| The checker | Cuts its history at a random instant, gives the second on either side an unknown outcome, closes it with the restored rows, and runs its usual checks. The feed, expiry and the models are left out |

The simulator found no fault in the cut itself, and three causes of gaps. Without the clock on ordinary packets, its 21st seed restores a commit without one that it read.
It does not run this crate's manifests, timeline or pruning. An accepted loss has only a unit test, and certificates were tried by hand.

## What it costs

Instructions a payment over four nodes, from `shardline-bill CASE+archive`, without LTO. Each node ships about 1,000 payments a segment. The kernel and encryption are not counted.

| | `tap:production` | `pay:production` | 499 kB of Kestrel's records become |
|---|---|---|---|
| Zstandard level 1 | +10.6% | +11.3% | 170 kB, for 20.0 M instructions |
| Level -1 | | | 177 kB, for 15.6 M |
| **Level -3** | **+8.0%** (6,900) | **+9.0%** (17,200) | 199 kB, for 13.6 M |
| Level -7 | | | 276 kB, for 11.3 M |

Four fifths of level 1's cost were compression, which is on a thread of its own. No message, hop or sync is added.

Real nodes, on a host with a load of about 90, with the archive and the logs in memory. Three nodes of two cores peaked at 7,400 `production` payments a second there, and ran at half of that.

| | Target | Once measured |
|---|---|---|
| The archive's threads, of the nodes' CPU time | 10% | 1.3% |
| Age of the restorable point, in 67 looks | 3 s | Median 0.6 s, worst 1.04 s |
| The standby's lag | 5 s | Median 0.9 s, worst 1.5 s |
| Promotion, with the archive gone | 10 s | 4.8 s, of which 4 are waiting for it |
| Bases of 884 MB, from one node of four cores | 200 MB/s | 340 MB/s |
| Fetching them into a new log | 200 MB/s | 230 MB/s; 100 MB/s with the restart and its replay |

The effect on real throughput and p99 could not be told on that host, and nothing was timed against S3.

## Attack

Tried after the slots' layouts, the outbox's trimming, the oracle's ceiling, the packets' clocks and the splits had all changed. No restore was wrong in 600 archived seeds, the server's tests, the one with MinIO, or nine instants of two runs of the checker.

The archive's run in `make test-faults` failed, on a debug build under a load of over 100: after one restart the cluster was not whole within 90 s. Moves went on, at one in two seconds.
The wrong clock was the first guess, but ages do not go by the time of day. It was as slow with no archive, and with a build from before the archive. Without the `copy` workload it took 19 s.

## What comes next

- A restore fetches a segment for each second since the base, from each node that led its partitions. Merging old segments by partition would spare that.
- It also reads its rows twice, since it restarts on the log that it has written.
- A hole that no shipper knows of, such as a deleted manifest, lasts until the next base. The node that reads the manifests should ask for one. `--stop` and `--continuous` do it by hand.
- A later cluster version must be recorded in the manifests; `Genesis` writes version 4.
- `--table` could guess its spaces from the system partition and read once, load in parallel, and page by key instead of `OFFSET`.
- A restore compares rows' bytes with the memory limit, which is on resident memory.
