# A thousand processes on one machine

**The run.** `shardline cluster start --nodes 1000`, so 16,000 partitions, on 32 cores and one disk that
were shared with compilers: the load average was 70 before it began. So times are pessimistic.

| | Measured | Target |
|---|---|---|
| Until the cluster was whole | 12.4 s | 60 s |
| Idle CPU: median, p99, the balancer's node | 0.52%, 0.62%, 6.0% of a core | 1% |
| Idle memory: median, the busiest node | 35 MB, 79 MB | 30 MB |
| A killed node restarted, until whole | 7.0 s | |
| Kestrel | its tables were still not there after 35 s | books right |

There were also 525 takeovers, far more than the kill explains, 312 of them while the cluster was founded.
The fixes below were made and measured on 400 nodes.

**The schema change swamped its own coordinator.** It locks all 16,000 partitions. Each that had not
answered within 40 ms was probed and sought, and each that had prepared asked for the outcome every
40 ms. So the slower the coordinator was, the more it was asked why. Now every wait in an attempt grows by
60 µs for each of its participants, which for a payment is next to nothing. The price is that a schema
change of that size stays in doubt a second longer if its coordinator dies. The same nine statements
through one node, on 400 nodes with 16,000 partitions:

| | Three `CREATE TABLE`s, ms | Attempts aborted | Packets that node sent |
|---|---|---|---|
| Before | 679, 3,358, 636 | 24 | 71,230 |
| After | 273, 340, 309 | 0 | 8,824 |

**Memory was mostly the allocator's.** mimalloc asks for huge pages, and every thread soon had a few.
They help a big node, so they are now off only until a node has grown to 48 MB. Until then it also gives
back free memory once its size stands still. Median resident memory on those 400 nodes, of which about
11 MB is the program itself and is shared:

| At first | No huge pages | And giving back |
|---|---|---|
| 33.4 MB | 26.1 MB | 20.4 MB |

**The operator's commands** would have fetched every node's list of members, a million entries at each
look. They now ask for it from one node of each version of the directory.

**Afterwards, on those 400 nodes** (load average 66 to 86): whole in 4.1 s, and idle at 0.54% and 20.6 MB.
Kestrel loaded and ran with nothing failed and the books right, though at only 3,395 of the 5,000 a second
offered. A count of all wallets, begun right after a kill, took 0.58 s, and that kill's 80 takeovers were
the only ones.

**The second run of 1,000** was whole in 10.1 s and idled at 0.50% and 21 MB. The tables were made, but the
rows were not loaded after 45 s, and the load average went from 67 to 218. We had guessed that a fixed
leeway was enough. It is not, when the machine is slower than the guess: once it is over, each participant
pings the nodes that it waits for, and each coordinator all of its participants, which slows everything
further. The same happened on 400 nodes held to ten busy cores. Three changes, made together:

- A branch that holds nobody up waits twenty times as long before it asks.
- A coordinator chases nobody while answers are still coming in.
- The benchmark loads small tables first. A reference table's load had been colliding with all the others.

| 400 nodes on ten cores | Loading 120,000 rows | Takeovers | Kestrel at 1,000 a second |
|---|---|---|---|
| Before | not done after 20 s | 2,700 | |
| After | 10.7 s | 320 | none failed, books right |

**Still open.** These last changes have not been tried on 1,000 nodes. A starved machine still causes
takeovers. The balancer's node hears 500 reports a second whatever the size, and that costs it 5 to 7%
of a core. Three nodes keep a connection from every other, for five minutes after the start.
