# The cores of a small machine

**The problem.** On [separate machines](a-real-schema-on-separate-machines.md) with four CPUs, the default of four shards took 71% of a core at 1,100 tx/s, where one shard took 47%.
On 200 of them it also [fell behind](bugs/more-cores-swamped-the-hot-row.md).

## Where it goes

Each node got four CPUs of a quiet virtual machine, whose CPUs together waited under 4 s for the host in each round. [A patch](patches/small-machine-trials.patch) has the rig. The build had no LTO or profile, and the books were not checked.
At light load there were seven nodes, each beside its load generator and a relay that added 0.8 ms to a round trip. Each cell has three runs, or their median.

| At 1,100 tx/s a node | Shards' CPU, % of a core | Cross-shard p50, ms | Shards' wake-ups a payment | The disk thread's | TCP segments, with clients' and relays' |
|---|---|---|--:|--:|--:|
| One shard | 78; 64; 75 | 6.5; 6.1; 5.6 | 4.7 | 4.2 | 22.1 |
| One that never polls | 58; 54; 53 | 6.5; 6.2; 5.8 | 4.4 | 4.0 | 22.0 |
| **Two** | 76; 77; 74 | 6.4; 6.5; 6.1 | 9.4 | 3.8 | 22.9 |
| Four | 92; 95; 90 | 6.3; 6.5; 6.5 | 14.8 | 4.0 | 23.6 |
| Four that never poll | 86; 89; 88 | 6.4; 6.2; 6.6 | 14.1 | 4.1 | 23.9 |
| Those, pinned to one CPU | 71; 69; 71 | 9.2; 12.7; 9.2 | 11.0 | 4.2 | 22.4 |

So the cost is in wake-ups, and not in packets, syncs or polling, as we had guessed. A packet wakes the first shard and then its owner, and seldom finds either awake.

| Flat out on three nodes with no relay, thousands of tx/s a node | 1 shard | **2** | 3 | 4 |
|---|---|---|---|---|
| The load shares the four CPUs | 27; 29; 30 | 43; 56; 48 | 54; 55; 59 | 38; 45; 39 |
| It runs on others | 27; 25; 27 | 47; 51; 40 | 56; 57; 57 | 53; 59; 56 |

## The choice

**The default leaves two CPUs without a shard,** or half if there are fewer than four. Two shards of four cost what one does at light load, and do about a sixth less than three flat out.
Machines of 2 and 8 CPUs, which now get 1 and 6, were not measured. Nor was real steal, under which each wake-up costs more.

- Pinning all shards to one CPU while the load is light could be undone at once. But it raised the median by half.
- Keeping all replicas on one shard until it is busy would cost the least. A sudden load would then wait for a switchover of most primaries, so it was not built.

## User time flat out

Four nodes of five shards on 32 CPUs took 52, 49 and 48 µs a payment, and the target is 25. **Nothing in the runtime was found that gains,** and no change is kept.

In a profile of three nodes of two shards, on a crowded host, the driver, links and log had 5% of user time, Tokio 4%, copying 3%, the allocator 3% and the clock 1%. The machine has no counters for cache misses.

| Guess | Result |
|---|---|
| Polling counts as user time | Without it: 52; 48; 48. The shards are 99% busy either way |
| Longer turns keep the code in the cache | At least 200 µs apart: 53; 50; 49. At least 500: 55; 52; 52, and a fifth less throughput |
| The program's own file on huge pages, which all nodes would share | Linux maps it so if it is aligned. Jumps across 1,000 pages were no quicker, so it was not tried in a node |

By the table above, a lone shard spends about 37 µs on a payment, with the kernel's part, and each of three spends 53. How much of that is the host's shared cores and caches, and how much the messages between shards, was not separated.
