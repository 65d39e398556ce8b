# Backups vote and answer directly

## The problem

A cross-shard payment is ten hops in series, and took 6.1 bare round trips on separate machines. Twice, a backup tells its primary that a record is on its disk only so that the primary can tell a third node.

## Options

| | For | Against |
|---|---|---|
| The primary fsyncs first, and the backup then sends the whole message | No more packets | Two fsyncs in series take back most of the hop |
| Both replicas tell the receiver, which pairs the halves. The primary later sends a short release, in case the backup's is lost | The message is encoded once | The branch has answered and its coordinator has not heard. A question about it gets "lost", so a slow backup would abort every try |
| **The same, but the early message is only a copy, and all goes on as before** | No new state in transactions, and no timeout. Any doubt drops a half | The message is sent twice |

Only the last was built (`replication/src/net/direct.rs`). Halves pair by partition, epoch, LSN and the message's checksum. The backup sends its half only for the very record that it would acknowledge.
Nodes in quarantine, relayed or aggregated paths, errors, reads and the votes that must report a cut take no part.

## Numbers

From the scale simulator, not from machines: `run --nodes 6 --rate R --seconds 6 --warmup 3 --median-steal 0 --max-steal 0`, one seed. A bare round trip is 1.2 ms.

| Offered a second | Cross-shard p50 / p99 in ms, without | Whenever a shard does under 10,000 reads and writes a second | As it is now | Packets a transaction, without and now |
|--:|---|---|---|---|
| 300 | 7.2 / 8.4 | 5.9 / 7.0 | 5.8 / 6.9 | 8.3, 10.5 |
| 6,600 | 7.6 / 9.0 | 6.3 / 7.6 | 6.3 / 7.7 | 6.1, 7.8 |
| 15,000 | 8.9 / 12.5 | Not run | 8.8 / 12.1 | 5.7, 5.6 |
| 20,000 | Serves 17,785 | Serves 15,441 | Serves 17,759 | 5.6, 5.6 |

So 6.1 round trips became 4.9, and a tap's median went from 4.2 ms to 3.5. At 6,600 a second a node's CPU rose from 28% to 33%.

The first limit cost 13% of the throughput, since these machines run out of packets. A limit of 5,000, with none sent once the RTT has tripled, kept the throughput but made 15,000 a second take 11.5 / 27.9 ms.
The limit is now 3,000. It fits this hardware, and a faster network could afford more. Nor is it used for a backup under 0.4 ms away, which is an estimate: so one machine, and the bill, still have ten hops.

## Checks

The epochs' model already counted a record as saved once both disks had it in one epoch, whether or not the primary heard. `--without both-halves` and `--without one-epoch` each lose a record in 8 steps.
The simulator finds a wrong answer or a lost write for the mutants `both-halves`, `half-after-fsync` and `half-as-acknowledgement`. A directed test catches `halves-of-one-epoch`, since real messages of two epochs hardly ever have one checksum.

## Attack

A vote is now built twice, and [the second had lost its definers](bugs/a-second-vote-forgets-its-definitions.md). It also loses an offer of shares that it was to pass on, which is only a hint.
Reading found nothing else. A cut that comes after the early vote finds the branch prepared, and asks its coordinator, which then needs a later ticket.
A client that hears before the primary does finds the rows locked at the participants, and applied at the coordinator.

## Real processes, 2 ms apart

The target for the cross-shard median is 9.5 ms, where 0.3 had 11.9 on a quiet host. Four nodes ran Kestrel at 500 a second for 6 s, with each link through a TCP relay. Its round trip measured 2.04 to 2.20 ms.
**The host had a load of over 100 on 32 cores, and builds shared its disk**, so the nodes, the relay and the load ran at a raised priority. The first two rows ran in turn.

| Cross-shard p50 in ms | Logs on the disk | Logs in memory |
|---|---|---|
| 0.3 | 24.6; 14.5; 23.6 | 10.5; 10.6; 10.8 |
| 0.4, one core a node | 10.6; 9.0; 9.3 | 8.3; 9.2; 8.6, and apart 7.7; 8.5 |
| 0.4, four cores a node | 10.7; 24.8; 13.0 | 9.0 |
| The same later, in turn with 0.3 | 19.1; 10.5; 13.3, against 17.9; 15.6; 17.0 | |

So the two hops that were saved show. The target was met in two runs of three with one core, and in none with four. Whether that is the disk's noise or a cost of the shards needs a quiet host.
Earlier that day, a build from before [the slots were shortened](what-a-slot-need-not-say.md) had 13.8 on the disk and 10.2 in memory, beside 0.3's 12.5 in memory. At ordinary priority it had 18.2 on the disk, and 0.3 had 25.6.
