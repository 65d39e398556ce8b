# Many cores in one node

**This is a design. What has been built of it is listed at the end.**

## The problem

A node has one busy thread, so 32 cores need 16 processes, whose 16 logs queue for one disk. Four nodes do half of what sixteen do. In a model with our messages and syncs and no engine,
four processes of four threads that share a log and their links halved the kernel's time, sent a fifth of the packets, and took 1 ms off a cross-shard payment's median.

## Options

| | For | Against |
|---|---|---|
| Each thread is a member, and the process only multiplexes their log and links | No protocol changes | 200 machines of 32 cores are 6,400 members, for gossip, pings, roll calls and the balancer. Another number of cores moves rows over the network. Every tool must add members up |
| One thread runs all epochs, and the others only ship records | Membership stays as it is | A promise must stop the primary and read its tip in one step. Across threads that is a new protocol, in the place where a mistake loses data |
| Each thread has a copy of the directory and the detector, fed by messages | No locks | The guards against old disks would have several opinions in one process |
| **A shard owns whole replicas, and what they share is behind one lock that no payment takes** | Whatever holds that lock sees what a one-thread node would, so the rules and their model stand | A holder that loses its CPU delays the others' timers |

## The design

**The member is the process.** Epochs, the directory and the hello name it as now. A *shard* is a thread with a `Node`: its replicas, locks, transactions, engine and clients.

**Which shard has a partition is the node's own business.** It is dealt at replay, or when the node first gets a role in it, to the shard that has the least. So the log's format is unchanged, and the number
of shards can change at any restart. Later a replica may change shards in place: a backup by being handed over, a primary by a switchover to itself, which ends its term.

**Two kinds of state.**

| | Holds | Used by |
|---|---|---|
| A shard's own | Its replicas, log buffer, outbox, events and counts. Copies of the routes and relays, and of which peers are in trouble | Appending, acknowledging, confirming reads, sending and receiving for the layer above |
| The node's, behind the lock | The directory, membership, the failure detector, health, the guards against old disks, the placement driver. The shards' summaries: promises, durable positions, loads, redo points | Timers, hellos, operators, and every message about epochs or members |

Each operation of the second kind holds the lock from start to end. It first takes the *notices* that other shards have left for this one (an epoch was chosen or fully replicated, a peer connected), and last
updates its summaries. A notice that waits is no more than a slow packet. The types keep the two apart: a payment's code is not given what is behind the lock.

**One log.** A shard's write joins the node's queue, which numbers it, and one thread syncs whatever is queued. A shard that has logged something of the node's, such as the directory, queues its write before it frees the lock. So whatever
another shard does on that knowledge is behind it on the disk. The log is trimmed to the least of the shards' redo points.

**One link for each pair of nodes.** A frame is for a partition, for a shard, or for the node. Whichever thread reads the link deals the frames out, without decoding them. Frames between shards of one node take the same queues.
An answer goes to the `Address` (a peer and a shard) that asked. The numbers of attempts, requests, slots and calls are drawn so that no two shards share one. Frames have no room for a shard before cluster version 4,
so until then a node uses only its first.

**The layer above** treats a shard as it treated a node. Each has its own clock, and stamps its own decisions. A pause for a cut goes to the node; each shard answers, and says how many there are. The catalog's trees are shared
among shards, and its plans are not. Sessions, advisory locks and notifications are found through the node.

**Limits.** The memory limit and `--max-connections` are the node's. Background work runs on one shard. A shard that is stuck must silence the whole node, or its partitions would never be failed over.

**The simulators** give each shard its turns separately, and delay the queues between them. That reaches every order that threads can, since shards meet only in those queues and under the lock.

## The server

[Its own entry](shard-threads.md) has the threads, the links, sessions, memory and the measurements.

**TLS handshakes have left the shard's thread** (`postgres/src/handshakes.rs`), for one thread for clients and one for peers. A client's handshake took 1,650 to 2,200 µs of the shard's time, and now takes 330 to 410
(three runs of 1,000, with the development build on a crowded host, so a release gains less). One client's handshakes in series went from 6.5–8.4 ms each to 8.4–9.6. The effect on payments was not measured. Records are still encrypted on the shard's thread.

## Where the design was wrong

| It said | But | So |
|---|---|---|
| Every operation under the lock first takes its notices | A notice can end a term. A transaction that had only asked whether a peer is alive would then append to a partition that it no longer leads | `consult` takes the lock and leaves the notices. `control` takes them too, and is for the event loop, after which the layer above drains its events |
| A payment's code is never given the node's state | A node serves while it is in quarantine, and each of its messages must then be cleared. A copy of the verdicts would be a second opinion | Log shipping is given an `Outlet`, which has the quarantine's gate while there is one. Only then does it take the lock. The flag only ever falls, so a stale one is safe |
| A shard has a copy of which peers are in trouble | Trouble also comes by the mere passing of time, with no operation to update the copy | The copy is the time until which each watched peer is certainly untroubled. After that, the question goes to the detector |
| A notice that waits is no more than a slow packet | Not that of a new connection. A backup would confirm a read for a primary that was put back to a snapshot, before it had said how far it is | `receive` checks a flag for notices before each frame |
| The queue numbers a shard's writes | An acknowledgement must name the write that it waits for while that is still being gathered | Each shard numbers its own, and keeps the queue's number beside each |
| Queueing the directory's write under the lock is enough | A shard with nothing to log would acknowledge at once, on the strength of a change that is not yet on the disk | Hearing of such a change starts a write, even an empty one |
| (Nothing) | The log's version is that of its last write, which may be from a shard that has not heard of a finalize | The queue stamps the highest version so far |
| Frames need a new kind to name a partition | This layer's already begin with it | The dealer peeks. Only frames of the layer above gain an address, by a bit of their kind, so that relays carry it too |
| A stuck shard silences the node | Dropping pongs whenever a shard is late would be harsher than one thread, whose pongs are only delayed | A ping is passed to any shard whose timers are 30 ms late, which answers when it runs |
| (Nothing) | Checkpoints are paced one for one with the log. By a shard's own bytes, an idle one would hold up trimming. By the node's, the shards would pace each other | By the node's bytes other than checkpoints, times the shard's part of the rows |

## Built so far

Nothing that a user can turn on.

**The two kinds of state are apart** (`crates/replication/src/shard/mod.rs` lists the types). For 1,000 seeds and 100 races, the simulator sent and wrote the same bytes at the same times as before:
`shardline-simulator run` prints a fingerprint of them. A test counts the lock's uses during commits and reads, and finds none.

A request still takes the lock when its peer's pong is 30 ms late, when it arrives by a relay, when it passes an aggregator, and when its partition is switching over or recovering.

**The replication layer runs N shards.** With one, 500 seeds kept their fingerprint.
`tests/sharded.rs` runs every test of `tests/versions.rs` with 1 to 4 shards, and another number at each start. `tests/versions/shards.rs` adds shards that miss turns, crashes that lose the queue, and a stuck shard.
Eight rules were taken out by hand. Random crashes caught only two: trimming to the least redo point, and forwarding a frame that was dealt before its partition. The other six have directed tests.
The crash test also passed for ten seeds with each shard receiving and turning on a thread of its own. That is not kept, since it does not replay.

### What a driver of N shards does

| To | Call |
|---|---|
| Start | `Replay::finish_sharded`, for one `Replication` (which is `Send`) a shard. Give each a `set_waker`, and a turn when it is woken. All use one clock |
| Receive | `dealer().deal(packet)` on any thread, and queue each part for its shard in order. Also for `poll_own_packet`. Finish `on_hello` before dealing anything from that connection |
| Send | `poll_packet` on each shard. Each is a whole packet |
| Log | `submit_write` after each turn, and then wake the disk, even if the shard logged nothing: it may have queued a write earlier. Only the disk's thread calls `log_queue().poll()`. Tell every shard `synced` |
| Greet, report a broken link, give an order | Any such method, on the first shard. Before `log_horizon`, call `submit_write` |
| Report | `status` on each, joined by `Status::merge`, which keeps the greatest `moves_wanted`. `counts` and `set_memory_short` are also each shard's |

The transaction layer, the handing over of replicas and the simulators have [a page of their own](shards-in-transactions.md).

### What is left in this layer

- Replicas are spread by their number in each role, not by load.
- Other shards' durable positions are up to a tick old in a comparison of histories, and their loads a report old.
- Each shard ticks under the lock, for a time in proportion to its replicas, and has its own copy of all routes.
