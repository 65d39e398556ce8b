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

**The price.** The log holds up to about three times the rows, and a restart reads all of it. A round
that a crash interrupts starts again.

**A trap.** Recovery may start in the middle of an older round, so it sees records of copies whose
rows it has not seen. It skips them until an entry opens the copy, and a checkpoint's `Reopen` counts
only if nothing has. A copy that is half received holds the round up, since its first chunks lie in
the part to be dropped.
