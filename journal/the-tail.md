# The tail at 220,000 tx/s

**The problem.** Four nodes did 318,000 tx/s flat out with a cross-shard p99 of 15 ms, yet a fixed 220,000 had p99s of 31 to 463. The target is 10, and a p99.9 of 50.

## The result

Kestrel by `scripts/measure --nodes 4`, on a virtual machine with 32 cores that also ran the load. Release builds without a profile, timed in turn. The host was quiet: the CPUs waited for it under 1 s in each round.
The later commit also has a cheaper engine. Latencies are cross-shard p50/p99/p99.9 in ms; on the later commit the hot row's p99 was within 0.1 ms of it. The books were right after every run.

| | `c167ad29` | `b85f5312` |
|---|---|---|
| 220,000 tx/s, for 20 s and for **60 s** | 6.2/52/237; 5.7/338/528; 5.2/243/451 | 3.4/6.2/**58**; 3.8/7.5/28; 3.1/5.5/8.5 |
| The nodes' user+system µs then | 79+30; 77+31; 76+32 | 62+33; 64+31; 61+34 |
| Flat out for 4 s, thousands | 267; 276; 285 | 301; 338; 351 |
| User+system µs then | 68+23; 67+21; 64+22 | 50+19; 44+17; 43+17 |
| 20,000 tx/s for 4 s | 2.2/4.8; 2.1/4.6; 1.9/3.9 | 2.0/3.0; 2.0/3.1; 2.0/3.0 |
| Cores that the nodes take then | 20 | 15 |

**It needs a quiet host.** On the way here, with half a core stolen on average, 60 s had 11/266/295. With 8 cores stolen the cluster did 140,000, and with 11 it did 71,000.
The final code, traced and without link-time optimisation, held only 194,000, 192,000 and 182,000 with 4 to 5 cores stolen. Flat out for 90 s it did 271,000, with no failover. Ten minutes were not tried.

## How it was traced

[A patch](patches/tail-trials.patch) logs each sync, and each slow turn with its phase, page faults and context switches. The host's noise was larger than most gains, so its switches change every 0.4 s within one run,
and each setting is compared with its neighbours in time. Closed loops of 512 or 640 clients carry no backlog from one setting to the next. Differences under 3% mean nothing. Each figure below is from one or two such runs.

## The causes

| Cause | Change | Its own gain |
|---|---|---|
| **A thread of the load generator** landed on the CPU that takes the disk's interrupts, ran at about half speed, and fell behind its schedule. The spikes matched samples of its CPU | It keeps off that CPU, as the shards do | p99 at 220,000 from 90 and 129 to 7.9 and 7.3 |
| [A link's packets were reordered](bugs/shards-reordered-a-links-packets.md) | Deliver before the link is let go | From 150 repaired streams a second to none. At 140,000 on a noisy host, 6.7/16 to 5.1/13 |
| A link's reader and writer met on the socket's lock, and the loser slept | It spins | From 23,000 sleeps a second to 2,500. The median at 20,000 fell by 3 to 7% |
| With nearly all CPUs busy, woken threads queued behind others while CPUs were idle | Five shards a node, not six | Flat out, the same rate and a p99 of 13 for 18. After the change above, six do 9% more flat out, and five are a little quicker at 20,000 |
| A new segment was zeroed in one burst of 60 ms, which slowed all four syncs of a payment | Zeros go four times as fast as the log | p99 at 20,000 from 4.1, 3.7 and 4.0 to 3.4, 3.4 and 3.3 |
| The balancer counts records, and the hot partition has about 20 times the mean. But its shard was busy for 42% of the time, where others had 30. The 16 to 35 switchovers left its node the least busy | Small clusters bear such a partition. A shard hands over its least busy primary | None in four runs of 60 to 90 s. With a lower threshold, two runs of six still had about 20 |
| Polling spun | It spins for 50 µs, and then naps for 25 at a time, up to 1 ms | With naps of 40 µs at 20,000: half the CPU, but a median 40% higher on a quiet host, hence the present values. Those have a median a third *lower* than spinning with 10 cores stolen |
| Shards paid for waking the load's threads | A busy one sleeps by a timer | 4 to 5% more in a closed loop on a calm host; 7% less in one noisy half |
| `tokio-postgres` | The client's task uses its socket itself, without BBR | The load's user time from 11 µs to 7. Its 15 in the kernel stayed |
| The disk thread waited for a CPU | It asks for short time slices | p99 of a sync from 2.3 ms to 1.8, on a noisy host |
| Deleting a file took 0.6 ms a megabyte, with `discard`, and each node deleted its six short segments at once | They are reused. Others are freed 512 kB at a time | Not timed. The stall of 0.9 s that prompted it was never seen again, before or after |
| All shards ticked together, in a queue for the node's lock | They tick 1 ms apart | About 1%, which is within the noise |

## What failed

| Guess | Result |
|---|---|
| Overlapping syncs | Not built. The disk serves requests in turn: four bare writers take 253 µs each and eight take 367, so the wait that is saved is lost again |
| Disk threads on the interrupts' CPU | Kept for half an hour. On a contended host a sync took 450 µs for 900, and payments gained 0 to 10%. On a quiet one the threads queued for that CPU, and the p99 at 20,000 was a third higher |
| Pinning each shard | 5 to 25% while shards slept on sockets' locks, and 3% since. Threads that a shard starts would inherit it |
| Two shards of six serve clients, and four hold rows | 231,000 against 201,000 and 216,000. But the right split depends on the workload, and a session cannot move |
| Logging a backup's records before the turn; reading links twice a turn; serving clients every 200 µs; always spacing writes | Within the noise |
| Smaller writes of zeros, or fewer syncs of them | Within the noise |

## What is left

[A later entry](the-runtimes-targets.md) traces the p99.9 further, and [another](small-machines.md) changes the polling.

- **One run of three missed the p99.9.** It was not traced. Traced runs showed one shard with several turns of 5 ms in a row, and once all of a node's shards in a page fault for 13 ms.
- **Checkpoints** cost 6 to 8% of the rate and of the p99 while they run, which is a quarter of the time. At 40% of the pace they cannot be seen, but the log would have to be longer.
- **A switchover costs what it did.** They are only rarer.
- Cuts pause 0.1 to 0.3% of commits, and about 18 payments a second are deadlock victims. Transfers, which have most of the conflicts, have a p99 0.7 ms above that of a merchant's payment.
- System time at 220,000 includes polling, and is over 30 µs.
