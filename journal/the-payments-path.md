# The payment's path

**This is a design. What has been built of it is listed at the end.**

## The problem

A payment changes two to eight rows, and takes 138,000 instructions and 73 µs of user time. No stage has over 9% of that, and [tuning](processor-time.md) has failed twice. Throw-away patches put a bound on each part alone:
writing Kestrel's functions in Rust saved 6%, backups that apply nothing 4 to 6%, and bookkeeping that skips the trees 3 to 6%. So every stage must be rebuilt, and they must agree on what passes between them.

## Counting

Timings on a shared host vary by more than any one change gains. `make count` runs four real nodes in one thread, in lockstep on a virtual clock, from the client's socket to the bytes for the log and the peers.
Allocations, messages and bytes repeat to within 1%, and hops and syncs exactly. What still varies is where a long statement of the set-up gives way, which goes by real time.

| Option | Why not |
|---|---|
| Real processes under callgrind | They run 50 times slower, so timers fire and batches grow by chance |
| The scale simulator | It has its own copy of the connection, and its random costs would be counted too |
| One node without I/O | It has no backups and no messages, which are half of a cross-shard payment |

To count hops, only the network takes a round; to count syncs, only the disk. Callgrind is told to zero and dump at two empty functions, since following the stack fails with fibers.

## What the parts agree on

**The handle.** `Txn` points at a pooled context, which holds the attempt and its branch here. Maps by attempt id are only for messages that arrive. State of a feature that plain payments do not use is behind that feature's box.
Locking a key gives a row handle, which knows the lock's entry, the row and its buffered write. Reading, writing and unlocking go through that, and look nothing up. A lock that is free is had without a future.

**The program.** A prepared statement or a function is compiled once for each schema and role, to a flat list of instructions over registers. Access by key is an instruction, and one other calls the general operators.
Its rights and the definitions that it relies on are settled then, and checked once a run. The plan tree stays as it is, since 0.3 sends it. From cluster version 4 a statement or piece travels as a digest, and a
receiver that lacks it says so.

**The record,** from cluster version 4. It is still a `Batch`, so replication, checkpoints and an archive need not understand it.

- Prepared branches, decisions and replies are in numbered slots, not in trees. New changes fill a slot and free one.
- A prepared slot begins with the batch of its plain writes, and does not list the locks that those imply. Its commit is one change that applies that batch and frees the slot, and then the rows that escrow has added to.
- A split, which follows the log by key, is given the expanded form.
- The clock will be in the record's header, for the feed and the archive. That replaces the row of the ceiling.

**The stream.** A run of records is encoded once, and those bytes go to the log and the wire. A backup applies what is below the commit point, in batches and without undo data, and the rest only if it must lead.

**The hops.** A participant's backup votes straight to the coordinator, and the coordinator's backup answers the gateway. Whoever acts has heard from both replicas of one epoch. Answering once the prepares are durable would
gain more, but the design has the decision durable first.

## Built so far

[The connection](the-connection.md) has its own entry. So has [the program](compiled-programs.md). So have [the record and the stream](the-stream-and-the-slots.md).

By `make count`, the two first steps together took a tap from 118,500 instructions and 55.5 allocations at 414633af to 109,600 and 41.5 at 495e80b2, and `pay` from 244,700 and 153 to 232,600 and 123.
The targets are 30,000 and 70,000. So this was tuning again, and gained as little as before: the rest must come from what replaces a stage whole.

### The handle: a first step

| | Tap before | After | `pay` before | After |
|---|--:|--:|--:|--:|
| Instructions, without LTO | 138,700 | 133,700 | 270,700 | 261,400 |
| Allocations | 54 | 45.5 | 150 | 127 |
| kB allocated | 24 | 21.1 | 60.0 | 50.0 |

"Before" is from when counting was added, so the difference includes [making room](making-room.md) and the fixes since. The steps were counted only together.

- **A task hashes its attempt's id when it resumes, and not at each use.** The maps of attempts, primaries, branches, lock owners and slots are a `Table`, which remembers the place of its last key. A handle in `Txn` would
  have spared only `Txn`'s own lookups, and many others are in `Primary` and `LockTable`, which take an id. This gained less than was hoped: `pay`'s four accessors fell from 11,900 instructions to 10,600, and its 46 misses cost 2,500.
  The order of iteration has changed, and with it what the simulator's seeds do.
- **Branches and lock queues are pooled** in each partition. A branch keeps its small buffers.
- **Definers fit inline.** A payment has about eight, and there was room for two. A vote no longer repeats those that came with its work. Copying and coding small vectors fell from 8,300 instructions to 3,900 in `pay`, the largest gain.
- Participants are a sorted vector, not a B-tree with a leaf of 3.3 kB. A lock copies its key twice, not five times.

Not built, with what each now costs in `pay`:

1. The futures are hardly smaller. `Node::receive`, which boxes the tasks, copies for 1,800 instructions, and `SqlEngine::run` for 1,450. Box the rare waits in `finish`, `wait_for_schema` and `save_slices`, and pass `Work` by reference.
2. The accessors are called 90 times. `serve_step` and `decide` should take their branch once between waits. `with_attempt` looks in the table even for a piece, which has no attempt.
3. The row handle. `try_protect` takes a free lock without a future, but `get` still is one, and `put` finds the lock again. The handle needs the lock queues in a slab, and is best built with the program that will hold it.
4. A node still encodes its messages to itself. They must keep their order among replication's, so this belongs with the queues between shards.
5. Attempts, tasks and `Progress` are not pooled. `count` still hashes its name, for under 400 instructions; its address would do. `Batch::push` grows its buffer nine times, for 2,800 instructions.
