# Checkpoints go into the log

**The problem.** A node must keep its log short without stopping traffic, must store rows that
another node sends it, and after any crash must be able to tell an intact disk from a damaged one.

**Options.** These were weighed on paper; only the last was built.

1. *One checkpoint file a node.* Simple, but every partition is pinned for as long as the file takes.
   Payments insert at random keys, so nearly every leaf would be copied meanwhile: up to twice the memory.
2. *One file a partition.* Pins little at a time. But there are then hundreds of files whose names,
   positions and syncs must agree with the log and with each other, each a way to be half-damaged.
   Creating and syncing files also commits the file system's journal, which the log's syncs wait behind.
3. *Write the rows into the log,* a chunk at a time, and drop what lies before the round's start.

**Why the third.** The disk's whole interface becomes "append, sync, trim, replay", which the
simulator can model exactly. A copy from another node and a checkpoint are the same entries and share
their code (`image.rs`). Damage is one checksum chain to check. Pacing needs no I/O scheduler: a
small chunk rides in an ordinary group commit.

**Rounds, and why they went.** At first a checkpoint was a round over all the copies, begun when the log
was twice the rows, and nothing was dropped until it ended. A round writes as much as the rest of the log
does, so under load the log swung between two and four times the rows. At 30 GB of rows that is up to 120 GB
to keep and to read. The 38 million riders showed it in small: 2.9 GB of rows, and 9.8 GB of logs.

Now each copy has a bookmark, from which on the log says all about it. The oldest is written again and the
log is dropped up to the next. A copy is due as soon as the log *would* be too long by the time that it and
the older ones were done, so copies that were all opened at once start early and spread out. Recovery finds
the bookmarks again, so a crash loses only the copy that was under way. The disk's interface shrank to "keep
the last *n* writes". With the same riders, loaded and then paying 40,000 a second, the largest log was
0.76 and then 0.86 GB for 0.38 GB of rows.

**The price.** The log holds about twice the rows, and up to three times if all copies fall due together.
A restart reads all of it. And a big node under load is nearly always checkpointing, at up to the rate of its
other writes.

**A trap.** Recovery may start in the middle of an older image, so it sees records of copies whose
rows it has not seen. It skips them until an entry opens the copy, and a checkpoint's `Reopen` counts
only if nothing has. A copy that is half received keeps its bookmark, since its first chunks cannot be
written again.

**Replay on several threads.** One thread replayed about 150 MB/s of small rows, a tenth of what the disk
gives. Copies owe nothing to each other, so up to eight threads are each given the whole log and rebuild a
share. They are dealt out in the order in which the log names them: by number would not do, since a node's
partitions are all alike modulo the size of the ring. All eight nodes with the riders now serve 3.1 s after
a kill. It was 6.2 s, though on a busier machine. Two nodes of 30 GB on one disk serve after 28 s.

**Freeing.** Retiring a copy or dropping a table freed its tree on the node's thread. For gigabytes we expect
that to outlast the time after which a node is taken for dead, so large trees now go to another thread. This
was found by reading, and not measured.
