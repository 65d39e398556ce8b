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

## Shared commits

Transactions that queue for a row now [commit together](../crates/transaction/src/passengers.rs). The old loads seldom
queue in that way, so `--beside transfers` sets six clients a node on four rows
([`transfers.rs`](../crates/checker/src/transfers.rs)). Each call leaves its turn in both its rows, so the order needs no search. About
one call in seven fails, is canceled, or repeats a request that may be in the same queue.

Each bug was planted at e0fcf7d.

| Planted bug | Result |
|---|---|
| Two passengers get each other's replies | 1,354 wrong turns in 35 s |
| A passenger that fails is put down, but its writes stay in the shared commit | Caught in 35 s, by the entries and by the main load |
| A passenger's reply is not saved, so it runs again after a failover | Missed in 35 s of mixed faults. In 60 s of kills, 4 refused transfers were saved; in 60 s of cuts and pauses, 7. |

## Mistakes of the checker's own

- Its first full run blamed the database for five false duplicate-key errors. All five followed the
  same transaction's own upsert of that row, so they were true. The rule was corrected, with a test
  that the same error after any other step still fails, and a second reader reviewed the change.
- Its first table of waits showed 20 s time-outs after a power cut. Those clients were connected to
  the dead machine, which never closed their sockets. Clients now use TCP keep-alive, and a wait
  counts only if the client's own node was spared throughout.
- That table then cut a wait in two at each event, and left out the work beside the main load. It now counts whole waits, of
  every kind. The longest wait at 4a4c602, reported as 10.4 s, was really 11.7 s.

## What it cannot show

- The test machines' power cut drops unsynced writes from the page cache, but keeps writes made with
  `O_DIRECT`, which the log uses. So the runs up to 93acd21 show that nothing is acknowledged before it
  is written, but not that it is synced. Those with `--no-direct-io` show that too. No run has met a
  disk whose own cache loses writes, or a block that is half written.
- The load is built to conflict, so its throughput and its waits say little about Kestrel's. With no
  fault at all, its longest wait on separate machines is about 0.4 s.

## Runs on one machine

The machine had 32 cores and a load average of 13 to 150 from other work. From 4abcff2 to 4a4c602 there were dozens of runs, on 1 to 6 nodes, of up to 480,000 acknowledged transactions
each. None gave a wrong answer. Two failed in other ways.

**The first bug found.** With a member dead, `cluster add` never returned, although the new node had its
share of the partitions. That is the documented way to replace a machine under a new name. No data
was at risk. It was fixed in 84dbe40, and the `replace` fault, unchanged, has passed since.

**The second.** After short pauses of one node after another, 60 partitions of 8 kB each were still being copied
90 s later. A node's queue of requests for rows kept those of nodes that had since stopped following. Such a node
dropped the first chunk without a word, so each stale request held one of two slots for 2 s, and real backups
waited behind up to 230 requests. Six runs of such pauses passed, though two rebuilds in them were some 8 s late; in
three more, with tracing, one took over 70 s. It was fixed in 2e86991.

One run at 3368734 had a wait of 21 s, and took 77 s to be whole. A thousand other nodes were starving the machine just
then, at a load average of 380. The same run at a load average of 40 had no wait over 1.1 s.

## Earlier runs on separate machines

Six or seven servers and a client, about 2 ms apart. Every promise held in each. The waits are the longest on spared nodes.

| Commit | Acknowledged | Power cut, pause or cut | A return | Slow disk | 10% loss and 20-50 ms of delay |
|---|---|---|---|---|---|
| ced1706 | 151,275 | 0.96 s | **1.49 s** | **7.0 s** | **3.8 s** |
| 7edbcd4 | 117,425 | **1.05 s** | | | |
| 93acd21 | 123,080 | 1.00 s | | **4.8 s** | **6.1 s** |
| dbdd37f | 179,911 | 0.87 s | **1.31 s** | 0.92 s | 1.93 s |
| f4f6fc3 | 333,169 | 0.82 s | **1.06 s** | 0.90 s | 2.39 s |

At first a node that was slow but not silent was never replaced; see [slow-machines.md](slow-machines.md). The waits at a
return were sums over all partitions, while those were moving back; see [long-waits.md](long-waits.md).

## The last check

Six servers, a seventh that joins, and a client: virtual machines of 4 cores each, with `--no-direct-io`. Kestrel ran
beside each load, with audits. 4a4c602 was built without a profile or link-time optimisation. The one later change to a
node, a635cd9, acts only in clusters of 100 nodes or more.

| Commit | Load | Faults | Acknowledged | Kestrel |
|---|---|---|---|---|
| e2fb1ad | the usual, with all the work beside but `bulk`, `schema`, `rights` and `reports`; 315 s | one at a time, as in [the table of waits](../docs/promises.md#the-last-check); jumps of a clock; a split into halves; a power cut of all | 189,809 | books right, but **it hung** |
| 4a4c602 | the same | the same | 159,678 | 912,532 |
| 4a4c602 | all the work beside, small checkpoints; 205 s | growth from one node; a full disk; waking alone; power cuts of one machine during a join, a removal, a slow disk and a one-way cut; two of all, after which a first disk and an empty one returned first | 61,260 | 370,140 |
| 4a4c602 | `--hot`, all but `bulk`, TLS and passwords; 140 s | waking alone; a kill, a power cut, a cut, an old disk, a join; a power cut of all with an empty disk | 89,837 | 259,965 |

Every promise held in each, no node panicked, and no payment of Kestrel's failed at 4a4c602. After a fault on one machine,
clients of the others saw no error but conflicts, except in the growth below. In the last run no wait was over 0.79 s. It
turned away a client without TLS, a wrong password, a call without the token, and a node of another authority. On one machine,
4a4c602 also held through all 30 faults, for 173,894 transactions.

**The misses.**

- **Growth from one node to six**, among bulk writes, changes of schema and reports, had 93 partitions still to move after a
  minute. Transactions waited up to 10.4 s, and two reports timed out after 20 s. At f4f6fc3, without reports or changes of rights, no
  wait in such a run was over 0.91 s. A move now waits for every older transaction, which is the suspect; the cause was not traced.
- **Later in that run**, which was always among bulk writes, the longest waits were 2.7 s after the disk filled, 1.5 s after a
  power cut, and 2.6 s at a return. The full node stopped within 2 s, said why, and caught up.
- **One scan waited 1.24 s** after a full cut. Nothing else waited a second then.
- **The tools could hang.** `bench --audit` waited for ever on a machine that had lost power for 4 s. It looked for signs of life on a
  new connection every 5 s, and found them. `backup` did the same when tried. Since cb2196f they use TCP keep-alive, and
  in the same trial the new `backup` started again.
- **A backup takes about 3 s a table** under this load, however small the table, since it asks 256 partitions in turn. Any
  failover starts it again. Two were still unfinished when all the power was cut 30 s later, and gave up. Two others, of 50 and 73 s,
  each outlasted a kill, and restored into one node with the books right.

In the run with the growth, the load ended before the second power cut of all, so only Kestrel and the closing reads met that one.

[`promises.md`](../docs/promises.md#promises-that-it-does-not-check) lists what is still not checked from outside.
