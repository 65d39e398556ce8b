# Shard threads in the server

[Many cores](many-cores.md) is the design. This is the server's part: how threads share sockets, sessions and memory, and what each choice gained.

## Who reads a link

| Option | Verdict |
|---|---|
| A thread for the network | Two more wake-ups a hop, and one core for all TLS. Not built |
| `EPOLLEXCLUSIVE` in each shard's epoll set | The right behaviour, but tokio owns those sets. Not built |
| Only the first shard | 168; 180 thousand tx/s |
| **One epoll set, which every awake shard polls, and which wakes only the first** | 177; 198 |

A shard that finds a link being read or written leaves a note, and does not wait. A hello or goodbye, and all behind it, is held for the first shard.

## What N shards would have got wrong

| State | Now |
|---|---|
| Leases, advisory locks, slots, `LISTEN` | Each shard has a lease, named by the node's id plus its number, so no row changes format. Only the shard with that very lease answers a probe. The plan was one keeper that deals mail out, which needed a protocol between threads. The cost is a copy of the mail for each shard with a listener |
| Pids, `--max-connections` | One roster. Dividing the pid's bits would have left a node of 28 cores 4,681 sessions until its upgrade is finalized. So lists, cancels, signals and exported snapshots ask every shard of a node, which takes three round trips |
| Connections' memory, unread notifications, large allocations | Per-thread counts, published when they drift by 32 kB |
| Plan caches, open transactions, snapshots' old rows | Divided by N. Dividing open transactions' floor of 16 MiB too refused a delete on a full node, so each shard has all of that |
| `--max-feed-bytes` | Dividing it refused a transaction in one partition at 1/N of the documented size. The shards exchange their totals instead. Changes of schema are still counted by partition |
| Ages (not foreseen) | Two blocks on one node could get ages in the wrong order, and a deadlock then took the older. Blocks share one counter |
| Huge pages (not foreseen) | Each thread's heap takes its own, and a node of 256 MiB refused small statements. They need 384 MiB of limit for each further shard |
| Sweeps, clock comparisons, admission, sequence blocks | Each shard has its own |

## Measurements

Kestrel by `shardline bench`, with 200,000 riders and 1,024 clients, on a quiet virtual machine with 32 cores that also ran the load. Release builds without a profile. Each figure is one run of 3 s after 1 s of warm-up,
on a fresh cluster, and the books were right after all. Four nodes of six cores unless a row says otherwise. Latencies are cross-shard p50/p99 in ms. Repeats of one setting differ by up to 18%.

First sitting, at `12c5ef48`: polling for 100 µs, and writes to a link always 50 µs apart.

| | At 20,000 tx/s | Flat out, thousands | User+system µs, flat out |
|---|---|---|---|
| As it was | 2.6/4.6; 2.6/5.4; 2.6/4.7; 2.5/4.3 | 177; 175; 198; 207 | 98+34; 100+34; 88+30; 86+28 |
| 1 core | 2.6/5.4; 2.1/4.3 | 64; 80 | 47+20; 37+16 |
| 4 cores | 2.4/4.7; 2.3/4.0 | 161; 158 | 75+28; 76+28 |
| 5 | 2.4/4.4; 2.4/4.2 | 189; 185 | 80+28; 82+28 |
| 7 | 2.7/5.6; 2.7/5.1 | 156; 154 | 110+42; 109+44 |
| 8 | 2.9/5.8; 2.7/4.6 | 138; 143 | 118+50; 116+49 |
| Writes never spaced | 2.6/5.2; 2.4/4.1 | 187; 189 | 90+35; 88+36 |
| 150 µs apart | 2.8/5.3; 2.7/5.5 | 191; 201 | 96+28; 95+25 |
| 400 µs apart | 3.1/6.1; 3.0/5.2 | 188; 196 | 101+27; 97+25 |
| `RWF_DSYNC` | 2.5/4.5; 2.5/4.6 | 195; 200 | 91+29; 88+29 |
| [io_uring](patches/log-by-io-uring.patch) | 2.4/4.3; 2.5/4.2 | 206; 202 | 85+29; 87+30 |
| io_uring, polled | 2.3/4.0; 2.3/7.9 | 165; 172 | 115+36; 110+35 |
| [With the pacer](patches/fsync-pacer.patch) | 2.4/5.1; 2.5/4.5 | 195; 192 | 90+31; 92+30 |
| 16 nodes of one core, with polling and without | 3.1/11.5; 3.3/11.7 | 158; 158 | 64+44; 62+44 |
| The same with the pacer | 3.4/23.3; 3.7/22.7 | 150; 147 | 66+47; 68+47 |
| 64 nodes, without the pacer and with it | 10.4/31; 10.2/31 | | |

Second sitting, just after `3d2b27cf`, with a faster engine: polling for 200 µs, writes 150 µs apart only on a saturated shard, and packets passed in bundles. Bundles were not timed by themselves.

| | At 20,000 tx/s | Flat out, thousands | User+system µs, flat out |
|---|---|---|---|
| **As it is** | 2.3/4.9; 2.3/4.5; 2.4/5.0 | 233; 231; 224 | 76+27; 79+25; 81+27 |
| 5 cores | 2.1/4.5; 2.3/9.0; 2.3/6.1 | 212; 222; 214 | 73+24; 69+24; 72+24 |
| 2,048 clients | | 260; 260; 239 | 71+22; 71+22; 77+24 |
| Writes never spaced | | 213; 217; 200 | 75+34; 75+32; 78+36 |
| No polling (11 cores busy at that rate) | 3.0/5.8; 2.9/7.3; 3.0/9.4 | | |
| 100 µs (14 cores; 200 µs takes 18) | 2.6/5.8; 2.5/6.2; 2.7/6.4 | | |
| 400 µs (21 cores) | 2.1/4.5; 2.1/5.4; 2.2/5.8 | | |
| A new segment's zeros synced once, not piece by piece | 2.2/6.1; 2.2/5.1; 2.4/5.6 | 227; 243; 222 | |
| 16 nodes of one core | 2.9/9.2; 2.8/9.3; 3.4/27.8 | | |

- **io_uring lost.** It gains about 0.1 ms, which is within the noise. The fault rig's lying disk cannot intercept it, and by our reading a write in flight can outlive its process, and land after a successor has opened the log.
- **The pacer doubled the p99 of sixteen nodes,** and is gone. Release 0.3 had it too, so that does not explain why `495e80b2` was 3 ms worse than 0.3. A mistake in the script lost the comparison with 0.3.
- **With all of it on 12 CPUs,** polling gave 5.2/13.6 against 5.7/15.2 without in the first sitting, but 7.8/26 against 6.0/20 in the second, whose disk also stalled. One run each does not settle it.
- `cluster start --nodes 1000` took 9 s, in one try.

## Not explained

[A later entry](the-tail.md) traces the stalls, and changes the polling and the number of shards.

- At a fixed 100,000 tx/s the second sitting had 3.8/116, 3.5/81 and 4.1/56, where the first had 3.7/15. At 220,000 it had 7.2/208, 7.8/322 and 7.1/82. No fsync or turn took over 10 ms in those runs.
  Each began just after the load had stepped up, so moves of replicas are one suspect, and the hot row is another.
- User time for a payment doubles from 4 shards to 24. The profile is flat, and a turn's fixed work is under 1% of it. Smaller batches and shared physical cores are the guess.
