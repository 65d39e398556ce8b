# Why an overloaded cluster collapsed

**The problem.** On [200 machines](a-real-schema-on-separate-machines.md) the rate fell by a quarter each second after a zone's loss, and never came back. [Two simulated seeds of eight](swamped-nodes.md) collapsed too.

## Smaller reproductions

Each takes a few CPU-minutes. All are `run --variant production --no-drain --clients 600 --timeout-ms 1500`, with 1,000 riders a node and no client in a lost zone.

| | Further options |
|---|---|
| *Zone* | `--nodes 48 --zones 3 --archive --seconds 4 --seed 2 --fault power-loss@0.2-4:zone-2 --rate 130000` |
| *Small* | `--nodes 33 --zones 3 --seconds 3 --fault power-loss@0-3:zone-2 --rate 80000` |
| *Hot row* | `--nodes 48 --seconds 4 --rate 75000`, `--without` all but fares, group fares and the side scripts |

With the usual 192 clients a machine and 62,000 a second, 48 nodes did not collapse. It takes as many clients in all as 200 machines have.

In *zone*, the median tunnel was at 70% while two or three were at 115%, with queues of 0.4 s. All clients ended up waiting for those. Their commonest messages were polls, the ReadIndexes that answer polls, and deadlock probes; no payment's was among the first twelve.

## What each change gains

Commits in each second, in thousands. Every row is one run of one seed.

| Run | Changes | | | | |
|---|---|--:|--:|--:|--:|
| *Zone*, of 130 | None | 59 | 58 | 32 | 18 |
| | Windows, probes, and an earlier form of the questions | 62 | 71 | 57 | 41 |
| | **Coalescing alone** | 84 | 124 | 126 | 114 |
| | Both, and no direct votes | 87 | 130 | 129 | 116 |
| *Small*, of 80 | None | 40 | 35 | 40 | |
| | All | 74 | 81 | 80 | |
| *Hot row*, of 75 | None | 29 | 39 | 24 | 13 |
| | Coalescing, questions, no direct votes | 34 | 59 | 49 | 49 |
| | Also windows and probes | 46 | 56 | 56 | 54 |

In the last row the hot row's thread is at 97%, so that is its capacity. All changes apply only beyond 32 nodes, and none adds a message.

- **Coalescing** (since replaced by [gaps](link-gaps.md)). A node whose median pong is over 8 ms late sends only once in a third of that delay, and at least every 15 ms.
  A transaction then takes 3.5 packets, for 7 in a healthy cluster and 16 in the collapse. So a queue now raises the node's capacity.
- **Questions.** Gateways and prepared branches ask a node that they still hear after half of the time that they have waited, up to 1 s. An unprepared branch that held others up asked every 40 ms, as did a canceled request; both now back off.
- **Windows.** A place in a window lapsed after about 70 ms, so a window limited nothing once the queue was longer. It now lasts for three times the last reply's delay as well.
  One that had waited a second for a place was let through, and is now refused if replies are still late. A payment that found one window full had already sent work to its other partitions; it now looks first.
  A refusal takes 0.2 s, since clients retry at once. Together those halved the clients' retries.
- **Probes** do not follow a whole transaction's work while that is probably still queued, until it is first asked after. That takes the place of [the patch's](patches/shares-at-scale.patch) new message. With the windows, probes fell from 50,000 a second to 36,000.
- **Direct votes** were a fifth of a saturated node's messages. They are meant for a light load, which a shard that commits little seems to have. They now stop at 500 operations a second, not 3,000. Their own effect was not measured.

## 200 nodes

[The same command](swamped-nodes.md#eight-seeds-the-target-is-missed) as before, for 4 s, on the two seeds that had collapsed. None failed a payment, and the books were right.

| Seed | Changes | Commits a second | Cross-shard p99, ms | Longest, s |
|--:|---|--:|--:|--:|
| 5 | As in the fourth row, but with direct votes | 218,500 | 614 | 1.5 |
| 8 | As in the fourth row | 219,900 | 555 | 1.4 |
| 8 | None | 220,200 | 825 | 1.9 |

Other commits had changed the draws, and seed 8 now held without any of this, though its hot node was failed over for being slow. So these prove less than the smaller runs.

**The target of ten seeds of 5 s is met,** with no payment failed and the books right. They had all the changes, but seeds 1 to 5 had the first form of the probes' rule.

| Seed | Commits a second from the loss on | Cross-shard p99, ms | Longest, s |
|--:|--:|--:|--:|
| 1 | 219,700 | 587 | 1.6 |
| 2 | 219,700 | 878 | 2.2 |
| 3 | 218,700 | 549 | 1.4 |
| 4 | 219,600 | 656 | 2.3 |
| 5 | 219,500 | 544 | 1.4 |
| 6 | 219,100 | 598 | 1.3 |
| 7 | 220,000 | 620 | 3.0 |
| 8 | 220,100 | 519 | 1.5 |
| 9 | 219,800 | 543 | 1.4 |
| 10 | 219,800 | 602 | 1.2 |

## Wrong guesses, and what was left

- **We expected the cure to be less work for waiting.** That only slowed the fall, as the second row shows. A node at 105% collects every client sooner or later, however politely they wait.
- The first form of the probes' rule went by when the partition was last heard from. Each "still working" renewed that, so a deadlock beside a standing queue was never found. Its test showed that. The table's runs had that form.
- Repeating probes only every 320 ms was in the second and fourth rows. It was dropped, since it delays real deadlocks and the runs without it held.
- `shardline bench` is unchanged. Its default timeout is 5 s; the 1.5 s on the real machines was our own choice. It does retry a refusal within milliseconds, as most programs do, so the server paces those. The simulator's clients are as impatient as before.
- A read of the hot row at a cut still asks after each pending writer, up to 33,000 times a second in *hot row*.
- The simulator's tunnels queue and never drop, and it has no admission queues or logins.

## On 48 machines

**The question,** written before any was borrowed. Does a real cluster that loses a zone under more load than it can carry now keep its rate, and do these changes cost it anything before the loss?
One machine cannot tell, since its loopback has no queue for each node. The changes begin at 33 nodes, and the reproduction above has 48.

**It keeps its rate only if its clients are patient.** `242f46bd` and `20e7d48e` took turns, one run for each cell, without LTO. The later one also has [two shards a node, not four](cores-of-a-small-machine.md), so the gain is that of both.
Each run had `production` with its slot read but no archive, a million riders, and 19,800 clients on 33 machines. After 15 s the 16 nodes of a zone were killed, and the load went on for 20 s more.

| Offered | Clients' timeout, s | Before | After |
|--:|--:|---|---|
| 53,000, which is Kestrel's rate for each node | 1.5 | Held; cross-shard p50 / p99 of 50 / 305 ms | Held; 48 / 315 |
| 80,000 | 5 | 76,000; 109 / 2,540 | 79,600; 72 / 578 |
| 80,000 | 1.5 | **Fell to 1,000 a second** in 15 s; 18 failed, and 1.1 million were never sent | **Fell to 33,000**; 21 failed, and 352,000 were never sent |

None failed in the first two rows. The books were checked only in their right-hand runs, and were right. Before the loss the p99 was the same or lower, so the changes cost nothing there.
A seventh run was void, since half of its parts had not connected in time.

The last row is the collapse of the 200 machines, at a quarter of the size, and the row above shows that it takes impatient clients. Once a backlog's wait passes their timeout, they cancel work and send it again elsewhere.
The later build made 169,000 reconnections, 649,000 waits for locks and 5.6 million deadlock probes in that run. With the longer timeout those were 6,600, 57,000 and 174,000.
The next things to try are a budget of probes for each peer, and refusing new work at a gateway before its wait nears a second.
