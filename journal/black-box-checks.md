# Checking the promises from outside

The simulator runs the protocols, but not the sockets, the log files, the SQL engine or the command
line, and it was written with the design in mind. [`crates/checker`](../crates/checker/src/lib.rs)
was written from [the promises](../docs/concepts/promises.md) alone, before the database could run, and sees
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

Transactions that queue for a row now commit together. The old loads seldom
queue in that way, so `--beside transfers` sets six clients a node on four rows
([`transfers.rs`](../crates/checker/src/transfers.rs)). Each call leaves its turn in both its rows, so the order needs no search. About
one call in seven fails, is canceled, or repeats a request that may be in the same queue.

Each bug was planted at e0fcf7d.

| Planted bug | Result |
|---|---|
| Two passengers get each other's replies | 1,354 wrong turns in 35 s |
| A passenger that fails is put down, but its writes stay in the shared commit | Caught in 35 s, by the entries and by the main load |
| A passenger's reply is not saved, so it runs again after a failover | Missed in 35 s of mixed faults. In 60 s of kills, 4 refused transfers were saved; in 60 s of cuts and pauses, 7. |

## Last agents, an unlocked catalog and the witness

The transfers keep each entry beside its row, so they never test a value that travels. The [ledger](../crates/checker/src/ledger.rs) does.
Its entries name the attempt and not only the request, so a pipeline's atomicity and each resend can be judged exactly.

That an idle transaction holds up nobody else looks like a matter of timing, which a busy machine cannot judge. So the idle client waits for
the bystander, and a wrong wait becomes an endless one. The blind spot is a move, which ends an idle transaction after 10 s and so hides the wait.

| Planted bug | Run | Result |
|---|---|---|
| The agent uses the voted copy of a lent row, not its own later one | `ledger`, 20 s | The entries did not add up, by the 24th posting |
| A lender applies an outcome that a later one has overtaken | the same | The same, by the 47th |
| A participant commits its predicted writes, not the agent's | the same | The same, by the 14th |
| A change of schema does not name the tables whose definitions differ | `migrations`, 20 s | Missed in 119 races. Validating a table names it too, so this was harmless for all rules but a new column. |
| It names nothing at all | the same | 12 rows broke a new rule, and 2 were found in only one way |
| No witness (ddbd910) | `two-disks` | 36 to 42 of 120 rows were old in a "whole" cluster, in all three pairs with an old disk |
| One lock on the catalog (ddbd910) | `bystanders` | Caught at the first change of a reference row |

The unchanged runs of `make test` found two real ones in the new core:

- **Deadlock probes swamped the cluster**, beside copies, counts and reports. It did 173 transactions a second before any fault, failed over
  thousands of times for no reason, and was not whole after 90 s. No answer was wrong.
- **A statement mixed an old schema with new rows.** One that was planned just before a revoke read the row that the revoking transaction wrote.
  `--beside functions` was added for the sibling, an old function on new rows, and showed it in 165 of 2,776 reads.

## Pages, triggers, racing DDL and expiry

Lists cannot spell out what a `LIMIT` skipped or what a deferred check saw. So these loads run short scripts on small groups of rows, and a
search tries every order of a group's 32 transactions on [a sequential model](../crates/checker/src/models/mod.rs). A new feature costs one model
of about 150 lines. The price is that orders are compared only within a group.

| Planted bug | Run, with kills | Result |
|---|---|---|
| A page by key does not lock what it reads | `pages`, 30 s | 11 groups had no order |
| Nor does a page by an index | the same | 40 |
| A block forgets the deferred checks of its earlier statements | `triggers`, 30 s | 78 |
| A change of schema does not lock what it relies on | `designs`, 30 s | **Missed**, since 737 of 945 scripts failed anyway. Scripts are now picked to succeed unless they lose a race, and 13 groups had no order. |
| Expiry does not test a row again under its lock | `expiry`, 50 s | 63 rows were deleted after their renewal |
| An advisory lock is granted after a wait of 0.3 s | `advisory-locks`, 30 s | 13 numbers were written twice |

PostgreSQL 15 at `SERIALIZABLE` passes `pages`, but not the others. Its check of a deferred foreign key sees rows that the transaction's own
reads do not, two `CREATE TABLE`s that race give 23505, and its change feed is in commit order, which was not a serial one 3 times in 7,522.

The unchanged code had one bug: a view could be replaced or dropped between two statements of a block that read it.

## The feed, backfills, splits and shares

The feed needs no model of its own. With `REPLICA IDENTITY FULL` each change names the row that it replaces, so any table of any load
can be replayed as a set of rows. Splits and shares need only a flag that makes them happen at a small size.

| Planted bug | Run, with kills | Result |
|---|---|---|
| The feed gives an addition the value that it was applied to, not the one in timestamp order | `feed`, 30 s | A change found no such row |
| A partition's feed is read past its prepared branches | `feed`, 25 s | A resumed stream differed, 3 times |
| A backfill does not lock its batch | `backfill`, 30 s | 16 of 32 indexes differed from their table |
| A split does not catch up once more under its lock | `ledger,copy`, 25 s | A payment was gone, and the ledger did not add up |
| A share admits claims beyond its room | the main load, 25 s | 16 pairs of counters had no order, and 5 errors were untrue |
| A share is settled before its transactions have ended | `--hot`, 25 s | The tables could not be read at the end |
| A statement does not note whose definitions it uses | `functions`, 25 s | 114 of 4,444 reads mixed an old function with a new row |

Two faults of the unchanged code were found meanwhile. Neither gave a wrong answer.

- **Reports failed during moves**, 15 in a minute of adding and removing nodes. A move waits 30 ms for its partition to fall quiet, and nobody
  asked after the prepared writers that a pin still awaited. Now the move does, and 2 failed: those pinned in its last moment.
- **A livelock**, in one of 8,000 new seeds of the simulator. A block waited for a lender, which waited for a borrowed row, which older
  retries kept taking first. Each of those met the block in a shorter cycle and was its victim. The probe that would have
  found the longer cycle came to them second, and was dropped as a duplicate.

## Mistakes of the checker's own

- The first bystander failed the check only by a `statement_timeout`, and so passed the code with one lock on the catalog, where it hung
  until its socket timed out. Now any bystander who is not served counts.
- The feed's check first read a very wide table whole, and rightly got 53200. It then waited for rows to expire with its consumer stopped, which
  rightly stops expiry. Both were corrected with the same limits, and a second reader reviewed the changes.
- Under a light load a flipped bit was mostly harmless, presumably because it fell in padding. `two-disks` flips only bytes that are not zero.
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

## The check of the design with shared commits

Six servers, a seventh that joins, and a client: virtual machines of 4 cores each, 2 to 3 ms apart, with `--no-direct-io`. Kestrel ran
beside each load, with audits. The binaries were built without a profile or link-time optimisation, so they are slower than that of
`make build`. There are three runs. Since 4a4c602 each has gained `transfers` and some calm seconds; the faults are the same.

| Run | Load | Faults |
|---|---|---|
| Single | the usual, with all the work beside but `bulk`, `schema`, `rights` and `reports`; Kestrel at 3,000 a second; 335 s | one at a time; jumps of a clock; a split into halves; a power cut of all |
| Bulk | all the work beside, small checkpoints; Kestrel at 2,000; 305 s | growth from one node; a full disk; waking alone; power cuts of one machine during a join, a removal, a slow disk and a one-way cut; two of all, after which a first disk and an empty one returned first; a kill |
| Hot | `--hot`, all but `bulk`, TLS and passwords; Kestrel at 2,000; 165 s | waking alone; a kill, a power cut, a cut, an old disk, a join; a power cut of all with an empty disk |

They were repeated as the code changed. In every one all answers were right, no node panicked, and no payment of Kestrel's failed. The waits
are the main load's longest on spared nodes, in seconds, without the single run's slow disk and lossy network.

| Commit | Run | Acknowledged | Transfers | No fault | Growth | Other faults and returns |
|---|---|---|---|---|---|---|
| 4a4c602 | Single | 159,678 | | 0.35 | | **1.24** |
| | Bulk | 61,260 | | | **11.7** | **2.67** |
| | Hot | 89,837 | | 0.44 | | 0.79 |
| 90e4c4e | Single | 155,486 | 43,865 | 0.69 | | **1.88** |
| | Bulk | 131,620 | 68,208 | **1.16** | **2.18** | **1.61** |
| | Hot | 103,481 | 19,716 | 0.63 | | 0.77 |
| f97f567 | Single | 205,142 | 58,593 | 0.50 | | 0.79 |
| | Bulk | 171,637 | 60,328 | 0.62 | 0.93 | **1.22** |
| 00b2b26 | Bulk | 153,153 | 42,240 | 0.81 | **1.57** | **1.33** |
| e27bcc5 | Single | 192,274 | 57,428 | 0.53 | | 0.81 |
| | Bulk | 151,688 | 53,776 | 0.66 | 0.98 | 0.98 |
| | Hot | 109,907 | 17,853 | **1.30** | | 0.79 |

A single run at 00b2b26 was stopped, unread, when the code changed again. The only change to a node between that commit and e27bcc5
finds a dead gateway's locks sooner, so the better bulk run at e27bcc5 is probably luck. 90e4c4e ran on other machines than the later commits.

At e27bcc5 the cluster also turned away a client without TLS, a wrong password, a call without the token, and a node of another
authority. A backup that outlasted a kill restored into one node with the books right. On one machine, with `transfers`, that commit held
through all 30 faults, for 116,729 transactions. There, at a load average of 30, the main load waited 1.06 s after a pause.

**The misses.**

- **Wide work takes over a second after a fault.** A count of a whole table waited 1.33 s after a cut, and a sum over a table of 40 rows 1.26 s
  after a pause. Measured in the same way, 4a4c602 had 1.09 s, without the crowd.
- **The crowd is slow.** With no fault, its 42 clients made about 230 calls a second, with a median of 112 ms. For every two passengers carried, about one was put
  down. So a fault takes it past a second, and changes of schema to 1.9 s. In the bulk run at 00b2b26 it waited 2.4 s.
- **The hot run stalled for 1.3 s with no fault**, 19 s after a node had returned. The cause was not traced.
- **Changes of schema and reports wait longer than one bulk write takes**: 3.5 and 4.5 s with no fault, against 2.2 s. In the growth they waited 6.4 and 7.7 s,
  down from 15 and 21 s at 4a4c602.
- **A removal among bulk writes and power cuts took 15 to 46 s.** In the two slow ones, a last partition stayed on the node for 8 s or more.
- **Any failover starts a backup again.** In each single run the backup was still unfinished when all the power was cut, and gave up.

**What the last runs did not meet.** The faults of the single run began late, so its loads ended before or during the power cut of all, and only the closing reads
followed that. The other two ran on through theirs. In the bulk run the bulk writer spent 21 s waiting on a machine that had lost power, so the
return of that machine met no bulk write.

An earlier check found that `bench --audit` and `backup` could wait for ever on a machine that had lost power and come back. Since cb2196f they use TCP keep-alive.

[`promises.md`](../docs/internals/checker.md#what-it-does-not-check) lists what is still not checked from outside.

## The check of the first design with last agents

Six servers, a seventh that joins, and a client: virtual machines 2 ms apart, with `--no-direct-io`. Each of three runs of 230 s met the same faults,
ending with a power cut of all. **No answer was wrong**, in 297,748 acknowledged transactions of the main load, 127,956 transfers and
73,167 postings to the ledger. Beside them Kestrel ran 1.6 million; none failed, and its invariants held.

**The promised second did not always hold.** These are the longest waits on the other nodes, in seconds. The *main load* is short
transactions that conflict a lot. *Beside* it go counts of a whole table, copies, savepoints and the like. *Queued* are 42 clients
who transfer among four rows.

| The usual work, before snapshots were read at a cut | Main load | Beside | Queued |
|---|---|---|---|
| No fault | 0.99 | 1.00 | 0.20 |
| A kill | 0.56 | 0.73 | 0.26 |
| A power cut | 0.73 | **1.01** | 0.85 |
| A pause | 0.81 | 0.80 | 0.58 |
| A cut, full or one-way | 0.84 | **1.18** | 0.67 |
| A return or a join | 0.69 | **1.03** | 0.25 |
| 15% of one machine's packets lost (5 s are allowed) | 1.53 | 1.97 | 1.24 |
| 15% of every server's packets lost, for 20 s | **20.5** | **20.5** | **19.2** |

The other two runs had the ledger, idle transactions and constant changes of schema. The first was of the same code as above. The
second, at 5b9b518, added `--read-only`, reports, and changes of functions and rights.

| First run / second run | Main load | Ledger |
|---|---|---|
| No fault | 0.82 / 0.81 | **6.6** / **2.1** |
| A kill, a pause, a cut or a power cut | 0.96 / **1.20** | **1.63** / **1.66** |
| A return or a join, while partitions move | **1.74** / **4.3** | **4.2** / **8.5** |

The misses, none of which has been traced to its cause:

- **Moves cost this work more than the failure did.** In the second run Kestrel's own p99 reached 2.3 s after a killed node returned.
- **Transactions on several hot rows deadlock often.** Alone and with no fault, the ledger's 36 clients made about 350 postings a second, with a median
  of 65 ms and a longest wait of 1.2 s. The nodes broke one deadlock for every five postings.
- **Heavy packet loss everywhere nearly stops the cluster.** Kestrel alone, on 256 connections that lost packets too, got about 300 of 2,000 a second.
  It had caught up 4 s after the loss ended.

What promise 18 costs, as Kestrel's p99 at 3,000 a second beside one statement that is repeated about four times a second. Each is one run of 10 s, of the first run's code.

| Nothing | `GRANT`, `REVOKE` | An idle `ALTER TABLE` | A write of a reference row | A report | `CREATE`, `DROP TABLE` | Adding and dropping a column of `wallets` |
|---|---|---|---|---|---|---|
| 23 ms | 26 ms | 29 ms | 30 ms | 38 ms | 58 ms | 118 ms |

Each figure is from one run, on noisy hosts, of a binary built without a profile or link-time optimisation. Lost, slow and full disks, jumps of a clock and TLS were
last tried on separate machines [under the previous design](#the-check-of-the-design-with-shared-commits).
