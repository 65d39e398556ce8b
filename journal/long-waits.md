# Waits of over a second

A fault on one machine should cost a second at most. [The last check](black-box-checks.md) saw longer waits, and
nobody had looked into them. Unless a figure is the simulator's, it is from six processes on one busy machine. This
kernel cannot delay packets, so relays added about 2 ms to each round trip, and played the bad networks.

## Reports during moves

A sum over all partitions had waited 1.3 s as a node returned. The checker's sums take 30 ms, and we could not make
them wait that long. A sum of a second showed the cause at once: it ended only when the last move had. A change of
primary dropped every branch that was not prepared, and waited only for frozen reads over half a second old. Hardly
any lived to be that old.

| Option | |
|---|---|
| Moves wait for every read | Alone, that allows four moves a report, and then ends the reports that began later. |
| Save a read's locks, as for a prepare | A sync in every partition for each report. |
| **Leave the pinned trees where they are** (`view.rs`) | They never change, so they need no primary. |
| **The elder goes first** (`closing.rs`) | For all that does hold locks. It makes moves slower. |

We took the last two. At first only long reads counted as elders, but a sum inside `BEGIN` takes locks, and starved
just as before.

| While a seventh node joins, beside Kestrel | With no moves | Before | After |
|---|---|---|---|
| A sum of 4 million rows | 0.8 to 1.3 s | 4.5 s, as long as the moves | 1.65 s, with views alone |
| A sum of 3 million rows inside `BEGIN` | 0.7 to 1.1 s | 6.7 s, with views alone | 0.79 s |
| The join, in that second case | | 8.3 s | 10.3 s |
| Simulated: a report of 0.4 s, on 12 or 50 nodes that double; worst of 8 | | 1.88 s | 0.46 s, with views alone |

## A full disk among bulk writes

We expected to find the node slow to stop. It is not: it stops at the first write that fails, and had probably needed no
new segment for a second. The waits come with the bulk writes, fault or no fault. The checker's load now and then writes a
reference table. That waits for every open transaction, and a bulk write is open for a second or more.

| Beside bulk writes | Longest wait |
|---|---|
| No fault | 0.97 s, and 2.8 s on a busier machine. Both wrote the reference table. |
| No fault, no reference table | 0.28 s |
| Four kills, four failed writes and eight returns, no reference table | 0.52 s and 0.56 s, in two runs |

The first record is gone, so this is the likely cause of its 1.6 s and not a proven one. While such a write waited, others queued
behind it for up to half a second at a time; [that was cured later](#ten-seconds-while-a-cluster-grew). A limit on the size of files stood in for the full disk.

Linux closes a dead process's sockets only after freeing its memory, which took 0.53 s for 4 GB of small pages. So the
kill of a big node may be noticed no sooner than its silence would be.

## Ten seconds while a cluster grew

Growing from one machine to six, among bulk writes, reports and changes of schema, held ordinary transactions up for 10 s. We blamed
the moves, which now wait for older transactions. **That was wrong.** In the record, single-row writes on the first node slowed from 10 to 400 ms
before they stuck, and all came free in one instant. That looks like a jam, and slow nodes on one machine made one like it.

A change of the catalog or a report takes a lock in every partition. Behind a bulk write, some twenty of them each tried ten
times a second, on a node that still had most of the 256 partitions. And a change that was older than the bulk write waited for it in
the queues, half a second or more at a time, with everybody else behind. Those gave way and lost their places, and with three such
changes taking turns there was no gap. The moves only made each try likelier to fail.

| Option | |
|---|---|
| A lock for each table's definition | Avoids most of these conflicts. But every cached plan would have to say what it read. Not built. |
| The change ends younger transactions in its way | It would fail a long `COPY` that had done nothing wrong. Not built. |
| Give way at once to one that has run for long, and rest after each try | Built first. Each try still disturbed every partition, and two seeds waited over a second. |
| **The same without the rests, and begin the next try where the last gave way** (`everywhere.rs`) | Until the way is clear, only one partition notices. |

With both, a transaction that holds nothing keeps its place in the catalog's queue, and a retry waits longer for a partition that is moving.
The same load on one busy machine, for 30 s, with Kestrel at 1,000 a second beside it; one run each, the first two at the same time:

| | Before | Rests | Where it gave way |
|---|---|---|---|
| The checker's transactions done | 6,609 | 19,762 | 33,078 |
| Their p99 and longest wait, but for writes of the reference table | 1.67 s, 9.1 s | 0.44 s, 7.9 s | 0.19 s, 0.90 s |
| Kestrel's p50 and p99 | 2,294 and 9,568 ms | 28 and 946 ms | 8 and 204 ms |
| The longest bulk write | timed out at 20 s | timed out | 6.1 s |

**What failed.** At first "long" meant 50 ms. On separate machines a read of a whole table then waited 1.9 s with no fault near, we think
because ordinary blocks outlast that there. It is now 250 ms, and the time for a try doubles where it grew by steps. Side by side on a host that
had become less than half as fast, the longest count of a table took 4.2 s against 9.2, and the longest ordinary wait 3.3 s against 7.2.
In both, the bulk write timed out again: a long job gets one slice a turn, and a node that is flat out has few turns.

A change of schema still waits for every open transaction, whatever tables that uses. It just does so quietly.

## Slow machines and links

[slow-machines.md](slow-machines.md) has the design. The longest waits of other nodes' clients, in seconds:

| | At first, before | After | Later, before | After |
|---|---|---|---|---|
| One machine loses 10% of its packets, and delays them by 20 to 50 ms | 2.2; 2.6 | **1.9; 2.3; 1.9** | 1.4; 1.3 | 0.24; 0.19; 0.24 |
| One runs for a tenth of the time | 0.8 | 0.9; **1.04**; 0.7 | 0.7; 1.8 in a run not split | 0.23; 0.15; 0.23 |
| One link has that loss and delay | 1.8 | 0.6; 0.4; 0.6 | 4.0; 4.8 in a run not split | 0.26; 0.19; 0.21 |

The guess about the lossy machine was right: its clients' blocks held locks across its network. Its first two seconds are
hardly better. They are the time that it takes to be sure, since this fault adds about 45 ms to an echo and the limit is 40.

## A huge row

We took this for a matter of copying, which on this machine is mostly page faults. But a row also crosses the network
and reaches the disk in one piece, and either looks like silence. Over links of 125 MB/s, three inserts of each size:

| Row | Takeovers | Others' longest wait |
|---|---|---|
| 8 MB | 0 | 0.35 s |
| 16 MB | 0 | 0.75 s; 0.88 s in another run |
| 32 MB | 80 | 2.3 s |
| 60 MB | 548 | 6.3 s |

Fewer copies would cure one cause of three. Excusing a node that is busy with a big row would save the failovers but not the
waits. Cutting records into pieces would cure all three, and touch every layer. We **refuse rows of over 16 MiB**, which
PostgreSQL would store.
