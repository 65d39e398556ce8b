# Checking the promises from outside

The simulator runs the protocols, but not the sockets, the log files, the SQL engine or the command
line, and it was written with the design in mind. [`crates/checker`](../crates/checker/src/lib.rs)
was written from [the promises](../docs/promises.md) alone, before the database could run, and sees
only what a client sees.

## How to make answers checkable

**Rows.** Deciding whether reads and writes of plain registers are serializable is NP-complete. The
way round is known from Elle: append to lists, so that each value spells out its own history, and
look for cycles. Deletes break that, since an absent row could be unborn or dead. So each row may do
only one of the two, by the parity of its slot.

**Hot counters.** Lists cannot reach the escrow path, and an ordinary counter hides which updates a
read includes. Checking only the final sum would miss a guard that judged a stale value. So each
update also sets a low bit of its own, under the real amount in the high bits. A read then names its
updates exactly, and a small search orders the updates so that every guard and floor was right. The
price is that a pair of counters lasts for 52 updates. The one row that stays hot for a whole run,
account 0, is checked only by the books.

**Errors** are checked against real time, row by row, and are not put into the serial order. The
promise is "true at some instant", and a refused transaction has no place in that order.

**Network cuts on one machine** are made by relays in the checker, because firewall rules need
privileges that `make test` should not ask for.

## Does it catch anything?

On PostgreSQL 15 it passes at `SERIALIZABLE`, also through four crashes (87,786 acknowledged
transactions, checked in 0.65 s). Its tests show that it fails at the weaker levels, on a lagging
replica, and on single lies put into a good history.

Three bugs were also planted in Shardline, at 7f58b75, and then removed:

| Planted bug | Result |
|---|---|
| A home ignores its saved replies, and runs a resent request again | Caught in a 45 s run of kills and pauses, under all six headings. |
| A promoted backup drops its prepared transactions | Caught in a 20 s run of kills: the tables could not be read at the end. |
| A read is not confirmed by the backup | Caught, but barely: one stale read in 7 cuts, and none in 6 pauses. |

The first attempt at the third bug was not caught at all, and I blamed the number of probes, raising
it from 8 to 32 a node. In fact that bug was harmless as planted: the read still waited for the
backup's next message. Even so, stale reads are this checker's weak spot. The simulator, which can
choose the moment, is the better guard against them.

## A second reading of the promises

After hot rows were read without a lock, big commits were sliced and checkpoints were rewritten, a second
reader listed the promises afresh. The load met those paths seldom or never, and had no schema changes,
savepoints or sequences. The old load is unchanged; the new work is asked for by flags.

Most of it needs no graph. One writer publishes numbered editions of something, and a read must show one
whole edition, no older than any that was known when it began
([`editions.rs`](../crates/checker/src/editions.rs)). The price is that these reads are ordered only among
themselves. Lone reads of hot rows must fit in with everything else, so they are a mix of the main load.

Each addition was tried on a bug, planted at 9f5ee25 or 57f46c6.

| Planted bug | Run | Result |
|---|---|---|
| A glimpse counts additions that were not punctual | `--hot`, 20 s | 156 cycles. The old load missed it in 20 s. |
| A glimpse does not count as freeing its key, so those of two rows disagree | `--hot` | Missed in 47,060 transactions. 2 cycles in 103,375, with twice the clients and short pauses. |
| A read is not confirmed by the backup | `--beside beacons` | Missed in 35 s of cuts and pauses, which led to `wake-alone`. With that, 18 stale reads in 25 s; 3 without the beacons. |
| A new primary skips the slices of a bulk commit | `--beside bulk`, 60 s of kills | Caught once, by 4 reads. The kill must fall within the commit. |
| Work does not check which catalog it was planned for | `--beside schema` | 37 errors that could not be true. |
| One partition in eight ignores `ROLLBACK TO` | `--beside savepoints` | Caught at once. |
| A block of a sequence is saved as one number | `--beside sequences` | 1,052 repeats. |
| A block of a sequence is used before it is saved | `--beside sequences` | Missed in three runs of 30 to 60 s, which led to `kill-unheard`: see below. |
| A node believes a disk which says that it is the whole cluster | `--founders 1`, `first-disk-in-outage` | Lost writes, under four headings. |
| The log is dropped before the oldest copies are restated | `kill-all`, `--checkpoint-bytes 256KiB` | Missed with small tables, probably since the log goes only by whole segments. With `--beside bulk`, 28 partitions did not come back. |
| The log's `fdatasync` is left out | separate machines, `--no-direct-io`, power cut of all | 3,399 acknowledged transactions were lost, and the cluster with them. |

I had expected readers that keep to one row to catch the unconfirmed read in any cut. They did not, presumably
because a node that is cut off gives up its partitions about as soon as the others take them. A node that
sleeps through its replacement, and wakes with nobody to tell it, answers for a while.

## A third reading

Still unchecked under faults were `COPY`, cancellation, foreign keys, unique indexes, rights and frozen views. The
last two fit the editions. Copies and canceled inserts have no order to keep, so they are only counted
([`deliveries.rs`](../crates/checker/src/deliveries.rs)). Constraints need races and true errors, so a few related rows
get 32 requests and a search of every order ([`families.rs`](../crates/checker/src/families.rs)).

Each bug was planted at 369e08f, and met 35 s of kills, cuts, a lonely waking and an old disk.

| Planted bug | Result |
|---|---|
| Each piece of a big `COPY` commits by itself | 232 sightings of refused copies, and 44 of partial ones |
| A cancel is answered without waiting for the outcome | 1,850 sightings of canceled inserts |
| The same, only when the home has been silent for 0.2 s | 51 |
| An insert looks for a duplicate before it has the lock | 12 families with no order |
| A foreign key does not lock its parent | 2 families. Missed while every reference had an index, whose entry lies beside the parent and did the lock's work. |
| A login trusts its node's own catalog | 3 old passwords accepted. Missed in the run before. |
| Rights are cached for a second | 156 revoked rights used. At first 1, and then none: revokes went in blocks, and 17 of 18 failed. |
| A frozen view reads the live rows | 51 mixed reports |
| A block of a sequence is used before it is saved | 30 repeats in nine `kill-unheard`s. Missed in a run with two. |

The last needs a primary that still reaches the client's node but not its own backup, and that dies before the backup
misses it. No fault did that, since a kill on one machine loses nothing that was sent.

## Mistakes of the checker's own

- Its first full run blamed the database for five false duplicate-key errors. All five followed the
  same transaction's own upsert of that row, so they were true. The rule was corrected, with a test
  that the same error after any other step still fails, and a second reader reviewed the change.
- Its first table of waits showed 20 s time-outs after a power cut. Those clients were connected to
  the dead machine, which never closed their sockets. Clients now use TCP keep-alive, and a wait
  counts only if the client's own node was spared throughout.

## What it cannot show

- The test machines' power cut drops unsynced writes from the page cache, but keeps writes made with
  `O_DIRECT`, which the log uses. So the runs up to 93acd21 show that nothing is acknowledged before it
  is written, but not that it is synced. Those with `--no-direct-io` show that too. No run has met a
  disk whose own cache loses writes, or a block that is half written.
- The load is built to conflict, so its throughput and its waits say little about Kestrel's. With no
  fault at all, its longest wait on separate machines is about 0.4 s.

## Runs on one machine

The machine had 32 cores and a load average of 13 to 150 from other work.

| Commit | Nodes | Faults | Acknowledged | Verdict |
|---|---|---|---|---|
| 4abcff2 | 5, 4, 3 | all 20 kinds of the time, 100 s each | 234,716 | held (see the first mistake above) |
| ced1706 | 5, 4 | all kinds; then mostly disks and flapping cuts; 200 s each | 413,802 | held |
| 2046d88 | 6 | single kills, pauses and cuts, 240 s | 342,648 | held, and no wait reached 1 s |
| 7365514 | 3, 4, 5 | storms, and kills during moves, 200 s each | 268,289 | held |
| 4668eff | 4, 3 | all kinds; then storms and moves; 240 s each | 342,175 | held; four waits of 1.0-1.9 s, at a load average of 150 |
| 7903172 | 5, 4 | the same | 380,619 | held |
| 97a4e4e | 3, 5 | the operator's procedures | - | **`cluster add` hung**, see below |
| b8441f1 | 6, 3 | all kinds but `replace`; then storms and `forget`; 270 s each | 395,771 | held; one wait of 1.2 s after a one-way cut |
| cbee73c | 5, 3 | all 25 kinds; then `replace` and storms | 353,009 | held |
| 93acd21 | 5, 6 | all 25 kinds, 130 s and 300 s | 478,137 | held, and no wait after a single fault reached 1 s |
| 5b2b48d | 5 | all 25 kinds, as in `make test` | 155,566 | held |
| 53a593a | 1 grown to 5; 5 | kills, cuts, a slow node and first disks under `--hot`; then kills and moves with bulk writes; small checkpoints | 121,224 | held |
| 57f46c6 | 5 | ten kinds and storms, with all the work beside and small checkpoints, 120 s | 106,788 | held |
| 57f46c6 | 5 | `--hot`, ten kinds | 308,760 | no wrong answer, but **not whole again in 90 s**, see below |
| 551e04d | 5; 1 grown to 5; 2 grown to 3 | the two runs of `make test`; then disks and storms with `--no-direct-io` | 240,291 | held; waits of 1.3-1.4 s after two cuts, on a machine busy with other work |
| 2e86991 | 5 | the run that had failed, unchanged; the three that were traced | 352,009 | held, and whole within 8 s of each round of pauses |
| 57965cf | 1 grown to 5; 2 grown to 6; 4 | all 29 kinds with all the work beside; storms and first disks under `--hot`; kills with bulk writes | 369,591 | held; waits of 1.3 s beside a starved node, and of 1.0 s at a return |
| dbdd37f | 5; 1 grown to 5 | the two runs of `make test` | 211,702 | held |
| f4f6fc3 | 5; 1 grown to 5 | the same | 262,104 | held; one wait of 1.8 s as a node returned among bulk writes |

**The first bug found.** With a member dead, `cluster add` never returned, although the new node had its
share of the partitions. That is the documented way to replace a machine under a new name. No data
was at risk. It was fixed in 84dbe40, and the `replace` fault, unchanged, has passed since.

**The second.** After short pauses of one node after another, 60 partitions of 8 kB each were still being copied
90 s later. A node's queue of requests for rows kept those of nodes that had since stopped following. Such a node
dropped the first chunk without a word, so each stale request held one of two slots for 2 s, and real backups
waited behind up to 230 requests. Six runs of such pauses passed, though two rebuilds in them were some 8 s late; in
three more, with tracing, one took over 70 s. It was fixed in 2e86991.

Backups were checked by hand at 97a4e4e. Five were taken under Kestrel's load, with a node killed just
after each began. All five restored into a smaller cluster with the books right.

## Runs on separate machines

Six servers and one client, virtual machines of 2 cores each, about 2 ms apart.

**ced1706, 330 s, 151,275 acknowledged: every promise held.** Clients of the spared nodes saw no
error but the conflicts of `BEGIN … COMMIT`.

| Fault | Longest wait on the other nodes |
|---|---|
| none | 0.42 s |
| power cut of one machine (3 times; once as a node joined, once with two nodes on it) | 0.69-0.79 s |
| the first of those machines returns | 1.49 s, for a sum over all partitions |
| pause | 0.70 s |
| full cut; one-way cut, each way; partial cut | 0.79; 0.81, 0.77; 0.96 s |
| clock set an hour forward, then back | 0.44 s |
| empty disk; old disk | 0.73; 0.82 s |
| add a node; drain one; kill the drained one | 0.48; 0.45; 1.06 s |
| split into halves for 6 s | all 6 s, as expected with two copies |
| power cut of all (4 times: plain, with slow disks, during a cut, and with one disk emptied) | until they were started |
| **10% loss and 20-50 ms of delay on one machine** | **3.8 s; throughput fell from about 650 to 104 a second** |
| **one disk slowed to 10 operations a second** | **7.0 s; throughput fell to 89 a second** |

The last two are misses: a node that was slow but not silent was never replaced.

**7edbcd4, 300 s, 117,425 acknowledged, beside Kestrel at 3,000 a second: every promise held.** There
were 45 random faults, about 4 s apart: power cuts of one machine and of all, pauses, cuts and empty
disks. Kestrel ran 869,375 transactions, none failed, and its books were right. The longest wait
after a fault on one machine was 0.39-1.05 s, and three were over 1 s.

**93acd21, the repeat after the last change to the protocols: 195 s, 123,080 acknowledged, beside
Kestrel at 3,000 a second. Every promise held.** Kestrel ran 568,870 transactions, none failed, and
its books were right.

| What the README and `docs/` promise | Faults | Result |
|---|---|---|
| The eight promises of `promises.md` | all of those below | held |
| A dead machine costs about a second | power cut of one (3 times); pause; full, one-way and partial cuts | longest waits 0.49-1.00; 0.83; 0.73, 0.72, 0.77 s (0.25 s with no fault); no errors |
| After an outage, starting the nodes is enough | power cut of all: plain, during a cut, and with an emptied node returning first; a split into halves | held |
| A node with a bad disk catches up | empty disk; old disk | 0.35; 0.24 s |
| Nodes on one machine never share a partition | power cut of a machine with two nodes | failed over in 0.87 s |
| Nodes join and leave while it serves | a join; a drain and restart | no errors |
| No answer depends on a clock | an hour forward, then back | held, 0.25 s |
| A slow node is not replaced (a stated limit) | 10% loss; a disk at 10 operations a second | still so: waits of 6.1 and 4.8 s, and a fifth of the throughput |

Those runs did not try a full disk, sequences, savepoints or changes of schema.

## The last check, on separate machines

Six servers, a seventh that joins, and one client: virtual machines of 4 cores each. f4f6fc3 has the last
change to the database.

| Commit | Load | Faults | Acknowledged | Verdict |
|---|---|---|---|---|
| 9f5ee25 | `--hot`, all the work beside, `--no-direct-io`, small checkpoints; 85 s | growth from one node, a power cut, a cut, a pause, a power cut of all with the first disk put back | 61,330 | held |
| dbdd37f | the usual, with beacons, savepoints and sequences; 250 s | the table below | 179,911 | held |
| f4f6fc3 | the same, beside Kestrel at 3,000 a second | the table below | 138,083 | held. Kestrel ran 751,166 transactions, none failed, and its books were right. |
| f4f6fc3 | `--hot`, all the work beside, `--no-direct-io`, small checkpoints; 175 s | growth from one node; waking alone; power cuts of one machine, also during a join, during a removal and with a slow disk; two of all, after which a first disk and an empty one returned first | 163,412 | held, through 66 bulk writes and 65 changes of schema. No wait on a spared node was over 0.91 s. |
| f4f6fc3 | the usual, with beacons and bulk writes; 60 s | a full disk | 31,674 | held. The node stopped within about a second, said why, and caught up afterwards. The longest wait was 1.6 s. |

Clients of the spared nodes saw no error but the conflicts of `BEGIN … COMMIT`.

| Fault | Longest wait on the other nodes, dbdd37f | f4f6fc3, beside Kestrel |
|---|---|---|
| none | 0.34 s | 0.51 s |
| kill; power cut | 0.31; 0.65 s | 0.18; 0.17 s |
| pause | 0.69 s | 0.80 s |
| full cut; one-way cut, each way; partial cut | 0.87; 0.86, 0.76; 0.78 s | 0.82; 0.67, 0.79; 0.37 s |
| **the node returns from any of those** | **1.31 s** | **1.06 s** |
| clock set an hour forward, then back | 0.35 s | 0.28 s |
| empty disk; old disk | 0.47; 0.41 s | 0.43; 0.44 s |
| one disk slowed to 10 operations a second: the first 5 s; the next | 0.92; 0.33 s | 0.78; 0.33 s |
| **10% loss and 20-50 ms of delay on one machine: the first 5 s; the next** | **1.93**; 0.73 s | **2.39; 1.89 s** |
| add a node; remove one | 0.52; 0.34 s | 0.72; 0.42 s |
| a kill during a backup | 0.23 s | 0.44 s |
| power cut of all; split into halves | until it ended | until it ended |

Both waits over a second at a return were sums over all partitions, while those were moving back. At
f4f6fc3 the slow disk was taken over from in under a second, and the lossy machine in about 2 s. Waits stayed
long after that, perhaps because its own clients went on taking locks across its bad network. Both backups
restored into one node with the books right. [long-waits.md](long-waits.md) follows these waits up.

Three attempts showed less than they were meant to, through faults of the script. Kestrel did not start beside the
dbdd37f run. One run never began: some nodes were emptied and started while the last cluster still ran, so they
joined it, and it rightly refused the partitions that had lost both copies. And the 175 s run also filled a disk, but
its node needed no new segment in those 12 s; hence the run of its own. The 175 s run's later faults came up to 4 s
after their noted times, so only its longest wait is given.

[`promises.md`](../docs/promises.md#promises-that-it-does-not-check) lists what is still not checked from outside.
