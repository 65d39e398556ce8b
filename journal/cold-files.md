# The files of cold rows

A payment ledger grows by about 26 GB a node a day at the peak, and release 0.5 keeps all of it in memory twice. So old rows
go to immutable sorted files beneath the trees. This entry is about the files: their format, who does their I/O, how they reach
the backup, and when they may be deleted. It is all behind the hidden flag `--cold-rows real|tiny` (`SHARDLINE_COLD_ROWS`), and
needs cluster version 6. [What is left](#what-is-left) says why it is off.

## Why our own format

A prototype put 20 million ledger rows with random keys behind a 16 MiB tree. Times are CPU time on a busy host.

| | Insert and check, µs | Background, µs | Memory, B | Disk, B | Written, B | Scan, ns |
|---|--:|--:|--:|--:|--:|--:|
| Trees alone | 1.6 | | 52 | | | 25 |
| Our files, encrypted | 2.2 | 1.5 | 1.9 | 25 | 69 | 219 |
| lsm-tree | 3.4 | 3.9 | 1.5 | 42 | 171 | 434 |
| RocksDB, tiered | 9.1 | 3.4 | 1.5 | 27 | 86 | 687 |
| redb, 5 million rows | 13 | 5.4 | | 228 | 1,102 | 479 |

Speed alone would allow lsm-tree. But it cannot look a key up without risking a disk read, cannot encrypt, and cannot run on a
simulated disk. Every engine also has its own manifest, which would have to agree with a log whose end can be undone.

## The format

[`runs/src/lib.rs`](../crates/runs/src/lib.rs) has the layout, and `tests/version-6.sample` pins it. Until version 6 is released it may
still change: run the ignored test `store_the_sample`.

| Choice | Instead of | Because |
|---|---|---|
| The log holds each file's key, length and offsets | A header or a footer | Nothing in a file is trusted before it is authenticated, and a short file cannot pass for a whole one |
| A section's offset is its nonce | Its number | The index and the filter need no special numbers, and a block in the wrong place fails |
| A name is the job and a random tag | The job and a counter | A job that runs twice draws new keys. With a counter, one name would have had two contents |
| A scan keeps no state between pieces | A cursor held by a worker | Any work can be run again after a repair. Each piece costs one more block for each run |
| Merge from the oldest run that is a third of all the newer | A stored tier | It needs nothing in the log, and stays right after deletes or a split |
| A merge keeps the large input files that overlap nothing | Joining whole runs | One late key then costs one file, and not the whole join |
| The cache evicts only for something worth more | LRU | A filter is 2 MB. Once they did not all fit, LRU would load one for each insert |

`cargo run --release -p shardline-runs --example measure_files 20` gives these, with the files in memory. A row is 16 bytes of key and 24 of value.

| 20 million rows | Disk, B | Written, B | Memory, B | Flushes and merges, ns | Read, µs | Probe, ns | Scan, ns | Absent keys that pass |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Random keys | 21.3 | 71.8 | 1.87 | 1,790 | 11 | 455 | 106 | 0.5% |
| Rising keys | 11.6 | 23.6 | 2.13 | 580 | 13 | 71 | 92 | none |

The host was overloaded, so the times are rough. The memory is with every filter loaded, which rising keys never need for inserts.
Under callgrind, with 2 million random rows in four runs:

| | Instructions |
|---|--:|
| Writing a row once, in a flush or a merge | 2,800, of which Zstandard's compression is 63% |
| Scanning a row | 1,200 |
| Reading a row | 80,000, nearly all to decompress and decode its block |
| Probing for an absent key | 1,150 |

A merge first kept only files of half the full size. Four flushes of rising keys made one just under that, so they were written 2.8
times. With a quarter it is 2.0.

## Who does the I/O

A shard asks only the filters. Everything else is a `FileWork`, which the driver polls, runs anywhere, and returns as a `FileDone`.

| Layer | Interface |
|---|---|
| `store` | `JobId`, `FileId`, `File`, `Run`. A live `Run` keeps its files from deletion |
| `runs` | `Work::{Get, Scan, Build}`, `Work::run(&mut dyn Disk, ..)`, `Cache`, `next_merge`, `is_intact`, `Sizes` |
| `Replication`, upwards | `may_be_in_files`, `new_job`, `start_file_work`, `Event::FileWorkDone`, `take_file_work`, `abandon_file_work` |
| `Replication`, downwards | `Config::files`, `poll_file_work`, `file_done`. `MemoryFiles` is a disk for tests |
| The server | [`cold_files.rs`](../crates/server/src/node/process/cold_files.rs): `log/cold/PARTITION/NAME`, and pools for reads, writes and merges |

The layer above owes two things. It appends `Finish` in the turn in which it takes the run. And it never logs a run again once a
committed record has removed it.

Writes are paced, since every commit waits for the same disk. A script timed direct 4 KiB writes with `fdatasync` beside a writer of
32 MiB files, in four alternating rounds on a shared virtual disk:

| The writer | Its MB/s | The log's p50, ms | p90 | p99 |
|---|--:|--:|--:|--:|
| None | | 0.27 | 3.4 | 5.3 |
| A whole file, then `fsync` | 851 | 0.42 | 6.4 | 15.4 |
| **512 KiB and `fdatasync`, then a rest as long** | 81 | 0.46 | 3.4 | 7.6 |
| The same with 128 KiB | 29 | 0.59 | 3.4 | 7.3 |

So pacing halves the tail, and does not remove it. It has not been measured on a quiet disk or under real load.

## Copying and deleting

[`files/mod.rs`](../crates/replication/src/files/mod.rs) states the invariant and its three rules.

- **Deletion goes by state, not by records.** The first plan was to delete a merge's inputs when its `Finish` is committed. That misses
  files that a crash left behind, and every record that a replica skips by taking a snapshot. Comparing the disk with the rows covers all.
- **Stocked is not in the directory.** A former replica asks the primary, and keeps its files until it has an answer. That needs no
  new durable state, and silence errs on the safe side.
- **Nobody records who has a file.** A node asks the last one that had any, then the epoch's nodes, then all members.
- **A read waits for the whole file,** so filling a backup, repair and reading elsewhere are one mechanism. A section that is
  damaged in the fetched copy is taken from the node's own, so two copies with different damage mend each other.

[The model](../crates/simulator/tests/files.rs) has 13 rules, and fails without any one. CI runs its first two bounds.

| Nodes | Jobs | Epochs | Faults | States |
|--:|--:|--:|--:|--:|
| 3 | 1 | 2 | 0 | 416,944 |
| 2 | 1 | 3 | 1 | 177,312 |
| 3 | 1 | 2 | 1 | 6,870,496 |
| 3 | 2 | 2 | 0 | 23,100,342 |

Three nodes through three epochs did not finish in the time allowed. The model proved two of our guesses wrong:

1. We thought that a follower could fetch a job's files before its `Begin` is committed. But a learner may start again from the
   commit point, and then has files of a job that it has not heard of. It deleted one that its log on disk still named.
2. We thought that a file which is unused once is unused for ever. A learner that crashes can have a log that is older than its files.

The tests of the code found a third. A learner of an idle partition gets no record while it fetches, so it retired after 30 s and the
move hung. The primary's notices now keep it.

The simulator's cold seeds found two more, both stalls:

1. Fetches went by strict priority, with the smallest job first and the stock last. Steady flushes then starved the merges and the
   stock, and about one seed in 75 never became whole. Now the stock has every other turn, and jobs and partitions go round.
2. Jobs waited for a learner only once it had caught up, which a slow one never did. A wait of 1 s was too short as well. Now every
   job waits up to 10 s for a learner.

Those seeds also damage files. Whenever the cluster says that it is whole, they check both replicas' disks for every file.
Of 2,430 seeds from nine ranges, none gave a wrong answer, and one was stuck after [an accepted loss](lost-files.md).

Fourteen mutants of the code are caught by [directed tests](../crates/replication/tests/versions/files.rs). Six of the model's rules have no
mutant of the code: `HeldInThisEpoch`, `BeginIsCommitted`, `LogIsCurrent`, `JudgedAnew`, `CoversEarlierJobs` and `ClaimIsCommitted`.
A thousand random storms of faults pass. Seed 166 failed at first, because the test took a deposed primary's files for the current ones
while its successor restarted.

## What is left

[Disks, restarts and the soak](cold-rows-under-load.md) have their own entry.

| Part | Today | Next |
|---|---|---|
| Keys | In the log, in the clear | Encrypt the log |
| Many small files | With `tiny`, a node fetched about 50 files a second on a crowded host, and [was not whole in 90 s](promise-checks.md#the-promises-under-faults) | Fetch and fsync small files in batches. Try `real` under the checker |
| Reads elsewhere | A read waits for its whole file, and fails if the disk has no room for it | Ask for the block alone |
| Failover | A replica that returns is taken back until the new backup is stocked, but only by the primary that failed over from it | Let the balancer prefer a node that has the files |
| Status | An epoch that is not stocked shows as changing, so `cluster wait` waits. Counts begin with `file_`, and `cluster status` shows each node's files | Show the bytes that have one copy |
| Another disk | None | `--cold-dir`. It needs a lock and an owner, or two nodes would delete each other's files |

## A holder that nobody watches

A fetch left a node at the next tick if the failure detector called it silent. But a node that nobody pings is silent too, so a former replica had 5 ms to answer, and a read failed though the file was there.
`a_primary_without_files_reads_them_from_a_former_replica` showed it once other changes had shifted its timing. Each node now has 100 ms. Two stuck seeds in [the trials of link gaps](link-gaps.md) look alike, and were not run again.

That changed the history of seed 1600000000089, which then stuck after an accepted loss. For a while only reads had the 100 ms, which sent the seed another way and mended nothing. [The stall itself](lost-files.md) is now fixed.

## A restored node without files

`any_instant_is_restored_with_its_files_and_so_is_one_table` failed in 3 runs of 9 on a crowded host: just after the restore, the target's first node had no file.
With the rows compared first, they were right each time. The first guess was that no flush had finished by the instant, but the source's counts showed five on each node.
The target's log had the answer. A restored cluster splits at once if it has too few partitions for its nodes. A split reads cold rows into memory, and the target ran without
`--cold-rows`, so it flushed none and deleted its files. The test's target no longer splits.

So a restore of a large history needs `--cold-rows` on its target, and its first splits write all of that history again.
