# A simulation that can see scale

**The problem.** Every failure on 200 machines was first seen on 200 machines, which we had twice, for minutes ([what happened](scale.md)).
[The simulator](simulator.md) could not have shown any of them. It charges nothing for work, has no SQL, and has a dozen clients.

## Options

| Option | |
|---|---|
| A queueing model of the protocols | Quick, but it holds only what we already understand. The failures came from rules that met in ways nobody had expected. |
| Many real nodes on one machine | Tried before: 204 nodes on 12 machines made every latency five times as long. It cannot be replayed either. |
| Costs and SQL in the existing simulator | Its world is one thread that sees every node, which its traps and its check of epochs need. Here 24 s on 200 nodes take 1,300 s of CPU. |
| **A second driver, in which machines share nothing** | Chosen. It repeats a small model of disks and connections, and has no faults aimed at a protocol step. |

No packet arrives within 0.4 ms, so every machine can run that far alone, on any thread. Each has its own random numbers, and orders its events by
time and origin. A test checks that the result does not depend on the number of threads.

We charge fixed costs, not the time that the code takes here, which would differ from run to run. So **it cannot see code that got slower**, such as a walk over a long lock queue.

## The costs

They are in [`hardware.rs`](../crates/scale-simulator/src/hardware.rs). They were estimated by hand from these measurements, and not changed after the first run.

| Measured | Gives |
|---|---|
| A node's thread used 32% of a core for 1,100 transactions and 12,500 packets a second, and 69% for 8,000 and about 13,400 | About 50 µs a transaction, and 21 a packet |
| The settlement row's node used only 41% for 24,700 packets | Much of a packet's cost is its turn's, which a busy node shares |
| The tunnel used 42 to 56% of a core, and a machine manages about 40,000 packets a second | 22 µs a packet, on a thread of its own |
| An fsync took 0.40 ms, and a bare round trip 1.31, on quiet hosts | The disk's and the network's delays |
| The bare round trip was 2 ms with 15% of a machine's time stolen, and 9 with 43% | The spells in which a host is busy with others |

The heavy tail comes from those spells alone. A thread that wakes in one waits for its end; their lengths are log-normal, and grow with the steal.
A run has two parameters, the steal on the median machine and on the worst.

## Against the measurements

At `d98443f`, whose mechanisms are those of `ddbd910`. The real runs were of older commits. Each cell is measured, then simulated, in ms.

| Machines | Steal: median, worst | Cross-shard p50 | p99 | p99.9 | Bare round trip p50 | Packets a transaction |
|---|---|---|---|---|---|---|
| 12 | 1%, 15% | 11.1, 10.8 | 28, 30 | 41, 42 | 1.3, 1.2 | 5.6, 6.2 |
| 50 | 7%, 43% | 22.3, 23.6 | 73, 70 | 110, 95 | 1.7, 2.1 | 6.1, 6.3 |
| 80 | 7%, 59% | 30.1, 36.6 | 105, 139 | 237, 257 | 2.5, 2.4 | 6.7, 7.3 |

On 12 and 50 both parameters were recorded. On 80 the median was not. Our first guess of 15% gave a p50 of 50, and a bare round trip of 4.5; 7% gives the measured round trip.

## The failure on 200

We copied the simulator into that day's commit, `51c6053`, and changed only names. **Its hosts are fitted, not predicted**, since their median steal was not recorded.
We tried two settings, with one seed. The first took the worst machine's 58% from the record. That gives about ten machines enough steal to hand on
their partitions, where the real run had four; the second was chosen to match that, and to bring the latency of taps up to the measured one.

| 220,000 a second, for 24 s | Measured | Steal 11% and 58% | Steal 15% and 50% |
|---|---|---|---|
| p50 of taps; fares; transfers | 19; 52; 38 | 16; 45; 31 | 19; 51; 37 |
| **Failed** | 462 | 0 | 147 |
| **Transfers: p99; p99.9** | 17,826; 27,525 | 228; 471 | 4,048; 21,577 |
| Cross-shard p99; share over 200 ms | 5,898; 3.4% | 150; 0.5% | 249; 1.4% |
| **Reads of the settlement row, p50** | 13,959 | 10,672 | 12,822 |
| Lock-free reads that failed validation, a second | 85 | 80 | 80 |
| Transactions that shared a commit; were dropped from one, a second | 2,800; 3,600 | 2,333; 29 | 2,974; 961 |
| The busiest node's thread | 55% | 46% | 53% |
| Packets a transaction | 7.3 | 6.6 | 6.7 |

So both failures appear: the reads starve, and some households fall ever further behind until their clients give up. But the second is **milder than it was**, and on slightly
quieter hosts it is absent. A design should therefore be tried on several seeds, and on hosts worse than these.

## What it says of the mechanisms that followed

These are those of `ddbd910`, run at `8be6453`, with one seed each. Nothing like them has run on real machines.

- **200 nodes**, on the second of those hosts, for 16 s. The households keep up: nothing fails, and the transfers' p99 is 285 ms. The settlement row's reads still starve, with a p50 of 6.4 s.
- **1,000 nodes**, with 7% and 43% of steal, offered 1.1 million a second for 2 s (`--riders 2000000 --no-drain`; 161 s and 10 GB). They collapse at once. In the second second 349,000 commit,
  and no fare that fell due in it. The busiest machine is offered 2.7 times the packets that its tunnel can carry.

## What it leaves out

- The size of a statement. A job costs the same however many rows it reads, apart from the turns in which it yields, so reports and index builds are too cheap.
- The PostgreSQL protocol and TLS. Admission and logins [came later](simulated-collapses.md).
- Steal that changes during a run, and hosts that stop a machine for hundreds of milliseconds, as the real ones did.
- Bandwidth, TCP's congestion control and its fast retransmission: every lost packet waits for a timeout of 200 ms.
- Riders are 10,000 a node instead of 190,000, to save memory.
