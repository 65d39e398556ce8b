# The stream and the slots

## The problem

In [the payment's bill](the-payments-path.md), a three-shard `pay` spent 35,000 instructions on applying records, of which 8 writes to trees were rows and 14 were bookkeeping. Each record had a vector and undo data of its own
on both replicas, and was listed and encoded again for the log and each follower. An fsync was acknowledged by a message for each run, and a primary even sent one to itself. A participant logged its rows twice.

The budget for `store` and `replication` together was 9,000 instructions for a tap and 25,000 for `pay`, with 200 and 500 bytes logged. **All four were missed:** they take 12,800 and 34,800, and log 240 and 746.
Every count here is by `make count` without LTO, for both replicas. Nothing was timed, since the host was crowded: the same tree's lookups took from 1,100 to 1,800 ns.

## The stream

A replica's tail is a queue of 8 kB segments that hold encoded records (`log/tail.rs`). A run is a slice of one, and is copied to the log and the packet as it is.

| Choice | Other options | Why |
|---|---|---|
| Segments | One buffer | A tail grows to gigabytes while a new backup fetches its rows, and would be moved whole |
| A frame for each partition's run | One frame for a peer | The dealer would have to open it, since the receiver has its own way to divide partitions among shards |
| One message for an fsync, with a position of about 7 bytes for each partition | One number for the link | Packets may be lost or overtaken, replicas change shards, and a fence refuses one partition's run among many. One number would need a list of exceptions, and a mistake there loses data |
| Runs and watermarks are ordinary `Message`s | New kinds of frame, coded by hand | Relays, quarantine and forwarding between shards would each need a second path. That leaves about 3,000 instructions of `pay` in serde |
| Unawaited records wait for their partition's next run | They join any packet to that peer | That makes more runs, and a run costs about 3,000 instructions however short it is |

A backup applies committed records eight at a time, without undo data. Three cases apply the rest, with undo data: it begins to lead, it has been idle for a tick, or it has the system partition, whose catalog its node reads.
Without the second, a dropped table would stay in an idle backup, since the commit point comes only with the next record. Checkpoints and snapshots roll a backup's pinned rows forwards.

A backup now keeps a few records below its commit point, but a replay may have forgotten them sooner. So it refuses a run that starts there, or it could log one that its own replay cannot fit on.

## The slots

`Rows` has four copy-on-write arrays of numbered slots. Only the primary knows which attempt or gateway has which slot, and it finds that out by reading them when its term begins.

- **A commit names its slot if the staged bytes equal its writes.** A flag for "unchanged since it prepared" would be cheaper, but every writer of a write set would have to keep it. A last agent does replace the writes.
- **Locks are left out for all the staged rows or for none.** A row may be written under a loan or a range's lock, and restoring an exclusive lock for it could conflict with another prepared branch.
- **A reply logs its 20-byte key once.** Later records keep that part of the slot.
- During a split a commit repeats its rows. A cut pins no slots.

## The trees

A leaf's heads and offsets lay in pairs, so closing the gap of a row whose length had changed took 1,000 instructions. They now lie apart, the loop is vectorised, and it takes 390. Searches bisect heads that have been prefetched,
in place of two scans. A row takes the same memory: 56 bytes for ascending keys and 59 for random ones, with 43 of payload.

Two guesses were wrong. Comparing prefixes as padded words cost 73 instructions each, more than the loop that it replaced, because integer keys share only a byte or two. And without the test for an append, ascending inserts were slower in all three runs.

A way to write a row without a second descent was not built. A whole lookup is now 205 instructions, under 1% of a tap, and a position would have to be checked against every other commit since the read.

## What each gained

| | Tap | `pay` |
|---|--:|--:|
| Bytes logged before, without the clock's header | 261 | 928 |
| With that header (18 and 88), the stream and the slots | 240 | 746 |
| Messages, before and with watermarks | 3.2, 2.7 | 11.2, 9.6 |
| Instructions in `store`, with the stream and the slots | | 23,400 |
| With the new leaves too | 6,800 | 16,200 |
| Instructions in `replication`, with the framing of the layer above | 6,000 | 18,600 |

The stream and the slots were counted only together. Cache misses were not counted.

## What is left

Of a tap's 120 bytes on each disk, 69 are its two rows, 34 its reply, 9 the clock and 8 headers. The reply has a number of 8 bytes and ends in nine zeros. The clock could be a delta of 3 bytes, if a record did not have to be readable alone.
A prepare has 31 bytes of attempt, age and floor. Trimming all of that would bring a tap to about 200, and `pay` only to about 620.

A backup's prefetching descends to each row twice, for about 2,000 instructions of `pay`. It is kept for the misses that it overlaps, which no count shows.

## Attack

Four nodes of 0.3 took payments while they were upgraded by crashes, and lost all their processes just before and just after `finalize`. Splits, pauses, emptied disks and other numbers of cores followed.
None of 30,856 acknowledged payments was lost, and every balance was right.

Two checks were hollow. Equality of `Rows` ignored the slots, so the store's model compared only their size after an undo or an image. And the mutant `agent-reply-saved` named a function that had gone.
