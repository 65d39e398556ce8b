# The archive

## The problem

A backup goes through one connection at 13 MiB/s, and starts again at any failover. A wrong `DELETE` could not be undone, and nothing outlived the region.
Since [every record has a clock](tickets.md), the records up to one reading are a state that a power failure could have left. So the archive need not understand transactions. It cannot skip records either,
since [a commit may only name its slot](the-stream-and-the-slots.md): a restore applies all of them to `Rows`, and ordinary recovery does the rest.

The manual is [docs/archive.md](../docs/archive.md), and the layout is in `crates/archive/src/format/mod.rs`.

## Shipping

Once a second a thread asks each shard to close its partitions' clocks and hand over their durable records. It stores one segment, and then its own manifest.

| Question | Choice | Other options |
|---|---|---|
| How does a backup know what to keep? | The primary logs a *mark*, a row with the last archived record. Learners, replays and other shards get it with the rows | A message would need a twin for each of those |
| Where is it kept? | In a backlog beside the tail, at one copy a record. The shipper shares its buffers | The tail's length and base steer readmission, checkpoints and snapshots |
| And through a checkpoint? | It logs up to 4 MB of backlog | Holding the log back lets an absent archive fill the disk |
| And a move? | A replica that has led ships the rest of what it has | Moves would wait for the archive |
| What says that nothing more comes below a clock? | The last record's own clock, since clocks never fall along a log | A separate promise, which a former primary could not give |
| Who knows the restorable point? | Whoever reads the manifests. Each has one writer | Gathering it up the tree of reports needs a message, and a fenced writer. A restore must read manifests anyway |
| Which partitions must an instant have? | As many as the system partition's log had by then. A new one is marked as its first term begins, and so needs no base | Requiring all makes one late child spoil every earlier instant |
| Where is the setting? | In the catalog, with its cluster's id, and set by the admin token | Flags need restarts. A SQL function would let a role name files on the nodes |

A manifest lists *spans* of records, not segments, so it grows only with failovers and bases. Spans join by record id, and may overlap. If a shipper finds records missing, or an accepted loss, it takes a new base.
After a quick move that base is needless, since the former primary fills the hole. So gaps are reported from the manifests, never from what a shipper believes.

Bases are objects of 8 MB, not multipart uploads, whose leftovers no listing shows. `object_store` asks a metadata service for credentials if it has none, so it is always given some.

## Time

One fast clock drags every hybrid clock ahead, and once it is mended they all but stand still. Each segment has its node's time of day beside the clock. A time is found by bisecting up to seven nodes' segments, and taking the median.
That is not enough by itself: a node that is an hour slow is the only one to have seen a time an hour ago. So half of those that were shipping at the resulting clock must agree.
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

## What is built, and how it was tried

The format, both kinds of place, encryption, pruning, shipping, status and metrics, `restore --as-of`, `--check`, `--finish` and `--table`.
`crates/server/tests/archive` runs payments through kills, a pause, added and removed nodes, power cuts, splits, one wrong clock and an absent archive. It checks an instant every 0.3 s, and restores a random one of each phase.
`make test-s3` uses MinIO over plain HTTP. Certificates, an accepted loss, a slot and a base of several pieces were each tried once, and have no test.

**No target has been measured,** since the host had a load of 100 to 200. There, a base of 800,000 rows was restorable 2 s after the command, and `--table` took 50 s for them, of which 9 s were CPU.
No rule has been taken out to see a test fail.

## What comes next

1. **The simulator.** It does not archive yet. `Client::next_shipment` and `pin_for_archive` do no I/O, so a task can collect from them, and `Genesis` can start a second world from a random clock. Check that spans join, that no record
   ever falls below a closed clock, and that the second world has a set of commits that is closed under what they read. Mutants: ship the tip, not the durable record; no backlog on followers; none in checkpoints; no `owes_archive`;
   no `mark_if_new`; `partitions_logged` without the logged doubling; a span across a loss; acknowledgements without the clock.
2. **The checker.** A `--beside archive` that restores to random instants under all its faults and workloads. Loans, shares, bulk loads and changes of schema have not been cut through on purpose.
3. **The targets:** under 10% of throughput and p99, a point under 3 s old, and bases at 200 MB/s a node. Bases have no rate limit, and all are due at once at first. Each node cuts two at a time, and compresses its segments on one thread.
4. **A kept archive** in `tests/kept`, and this crate's types in `tests/formats`, before format 1 is released. A later cluster version must be recorded in the manifests; `Genesis` writes version 4.
5. What is left of [the standby](the-standby.md), and of [the guard against clones](bugs/a-clone-mixes-two-histories-in-one-archive.md).
6. Smaller things:
   - A restore fetches a segment for each second since the base, from each node that led its partitions. Merging old segments by partition would spare that.
   - A hole that no shipper knows of, such as a deleted manifest, lasts until the next base. The node that reads the manifests should ask for one. `--stop` and `--continuous` do it by hand.
   - `--table` could guess its spaces from the system partition and read once, load in parallel, and page by key instead of `OFFSET`.
   - A restore compares rows' bytes with the memory limit, which is on resident memory.
