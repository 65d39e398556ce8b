# Cold rows on full disks, and under load

[Cold rows](cold-rows.md) were to be on by default once a soak passed. It does not pass, so they stay off. No run gave a wrong answer or lost a row.

## Files that were damaged while the node was down

A start counted every file of the right length as held. So `cluster wait` could succeed with one sound copy, and the next lost disk cost rows.

| Option | Why not |
|---|---|
| Read every file before it counts | 350 GB take about six minutes, for each node of a rolling restart. A file rots no faster while its node is down |
| Read all only after a damaged log | A power cut, or a person, can damage a file and leave the log alone |
| **Read the 1 GiB that changed last, and all after a damaged log or in a copied directory** | Chosen. Any write through the file system makes a file one of the latest |

The node serves meanwhile. Older damage is still found only by a read, or by the weekly scrub.

## A full disk

A flush used to fail once the log could no longer double. Memory then filled, and rows were refused only when they outgrew what the log could hold, with no room left for merges.
Now new rows get 53100 once files take 85% of their room. That room is what they have and what is free, less what the log may need.
It is not 85% of the disk, since a large disk that is shared may be fuller than that and still have plenty.

A new replica reserves room for the files as it does for the rows, and waits or is replaced in the same way. As a last resort it takes the rows anyway.

The balancer's reports have one size for each replica, in a format that release 0.5 reads. So a replica now weighs the larger of its share of the node's memory and its share of the disk.
That fails where disks differ: a replica weighs little on a large disk, and the first test's drain waited for ever to put it on a small one.
So a node that has had to refuse files says for a minute that it is full. A second size in the reports would be exact.

Filters may grow into half of the free memory, and are halved at each check while the node refuses rows.

## The soak

`make soak-cold` runs four nodes with an archive and Kestrel's payments at 500 a second. Beside those a history of 560-byte rows with random keys grows to ten times the limit on each node.
Old batches are sent again, changed and summed. Each minute a node is killed, and every third comes back empty.

Both runs were of the build before the changes above, on a host whose load was 100 to 400 on 32 cores.

| | First | Second |
|---|---|---|
| `--memory-limit` | 256 MiB | 320 MiB |
| Length | 20 minutes | Stopped after 21 of 30 |
| History on each node, as a multiple of the limit | 10 | 7.5 |
| Splits | None: the size was set too high | 4 of 8 finished |
| Wrong answers | None, and the payments' books were right | None. The payments' books were not checked |
| The restore | The same rows | The same rows |
| Payments refused, nearly all for memory | 20,635 of 600,000 | About 11,000 |
| The most memory | 259 MiB | 323 MiB |
| Bytes built for each that is stored | 4.5 | 5.6, with the splits |

Two things failed.

1. **Memory that is not rows.** A node had 10 to 30 MB of rows and was 220 to 280 MB resident. The program is 47 MB of that, and indexes and filters should be under 30.
   [The rest was traced later](#where-the-memory-goes). One node without faults had 77 MB of heap for 5 MB of rows, and 85 with an archive, whose pool had about 40 threads.
   The suspects are those threads' heaps, and the pages that each shard's stacks of free blocks pin after a flush.
   The room for rows is then small, and a failover uses it up. If the overhead is fixed, it will not matter at real limits, but no run shows that.
2. **Splits are slow.** Each partition had about 1 GB of rows, and took over a minute to split. So the cluster was not whole within the 300 s that the soak allows.
   [A split logs all its cold rows again](cold-rows.md#splits). At that pace a partition with 16 GiB of files takes hours, and any fault begins it again.
   The halves should share the parent's files, and drop the other half's rows as they merge.

## Where the memory goes

A build sampled the allocations' stacks, and walked mimalloc's pages with `mincore`. This is one node of 320 MiB after some minutes of the soak, without the tracer's own 12 MB.

| | MB |
|---|--:|
| The program's text | 47 |
| Blocks in use: 25 to 30 of rows, 4 of the archive's backlog, 1 of indexes and filters, and up to 8 on the shards' stacks | 50 |
| Holes among the trees' leaves, which flushes leave and new rows fill | 35 |
| Pages for blocks of 8 to 80 kB: 200 of them, nearly empty | 47 |
| Other pages that are partly used | 22 |
| Free pages that wait to be returned, stacks and the rest | 18 |

So nothing leaks, and two suspects were wrong: the archive had one thread, and the shards' stacks are small. mimalloc keeps up to three empty pages for each size on each thread, and a page for large blocks has 512 kB.
A scan or a flush grows buffers through all those sizes, on any of a dozen workers. The cost goes with threads and not with rows, so it matters only on small nodes.

Now a worker shares its empty pages after any work but a lookup. Shards of small nodes return theirs from three quarters of the limit, and not only once rows are refused.
Two minutes into the soak, nodes had 180 to 194 MiB, where the tracer's build had 200 to 207 without its table. That is one run of each, and the two changes were not measured apart.

## The pace of splits

A split's steps must reach the child in order. One that comes early is refused, and sent again when it is the oldest, one round trip at a time.
A child that had outrun its flushes paused *before* it took a step, so the next overtook it. It now pauses before it answers, and only until the flush ends.
Four splits of 110 MB each went from 1,688 steps sent again to none, and from about 27 s to 19. That is one run of each, at a load of 100 on 32 cores.

**There is another cause, which is not traced.** In the soak below, some splits sent no step again, and others nearly every one: 9,766 in all.
The guess was that after one refusal each new step overtakes those that have yet to be sent again, for good. But in the crate's test cluster a split recovers within 16 steps, at any of 480 mixes of delay and loss.
A window that emptied after each refusal made no difference there, so that change was left out.

A node without `--cold-rows` now reserves room for the cold rows that a split would bring into its memory. Files do not record their rows' sizes, so it goes by the last piece that it has read.
To flush the halves anyway would let such a split end. But the child would have to be told, and the node has not checked its disk for that.

## The third soak

It had all the changes above, and the soak's defaults. The host's load was 100 to 270 on 32 cores. **It failed after 22 minutes, since the splits took too long.**

| | |
|---|---|
| History on each node, as a multiple of the limit | 7.7 |
| Splits | Only 1 of 8 had copied its rows in the 300 s that the cluster had to become whole. One that sent every step twice copied 3 MB a second, and one that did not copied 7 |
| Wrong answers | None. The payments' books were not checked, and their refusals not counted, since the run ended early |
| The restore | The same rows |
| Memory | At most 283 MiB of 320. No node logged that it was at its limit. One batch of 18,435 got `53200` |

Eight splits of about 600 MB need 16 MB a second between the two that run at once. So on that host it would have failed even with no step sent twice. The halves must share their parent's files.

## The targets

| | Target | Found |
|---|---|---|
| Data that fits | 1% more instructions | 0.3% for `tap:production` and 0.4% for `pay:production`, in a debug build with the flag on and off |
| `production` at ten times the limit | 85% of its rate | Not measured. The host was too busy to load that much. With 2.2 million payments in files and 3,000 a second, one node took 173 to 182 µs of CPU for each, and 188 to 195 with none: noise hides the cost. One payment in 50 read a block in vain |
| Memory for a cold row | 2 bytes | [1.9 for small rows](cold-files.md#the-format). The index takes about 20 bytes for each 4 KiB, so by arithmetic these rows take about 5 |
| Write amplification | 6 | 4.5 and 5.6, above |
| A restart | As long as its hot rows take | 0.5 and 1.1 s to replay, with 240 to 380 MiB of files. The check of the newest files was added later |

The test that rolls a loaded cluster from release 0.5 and finalizes it passed once with `SHARDLINE_COLD_ROWS=tiny`.

## What is left

- **The planner does not know that cold rows cost more through an index.** Kestrel's check of its accounts joins 5,000 of them to the ledger, and chose the index. Over 2.2 million cold rows it ran for minutes, where a scan took 1.3 s.
  `look_up` reads one key at a time.
- `--cold-dir`.
- `CHECKPOINT` leaves a dropped column's values in the rows, in memory and in files alike. Today's rewrite of a table locks it, and must fit in memory.
- A partition fetches one file at a time. With `tiny` and a store that is away, a new replica can need many minutes for some thousands of files.
