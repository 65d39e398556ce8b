# The runtime's remaining targets, measured

Four nodes and the load shared a quiet virtual machine with 32 cores, whose CPUs together waited under 3 s for the host in each round. Release builds without a profile, with [traces](patches/polling-trials.patch). Each figure is of one run.

| | Target | Result |
|---|---|---|
| Flat out by pgbench, for 8 s | 220,000 | 214,720 with 1,024 clients on 16 threads; 235,089 with 2,048 on 16; 270,916 with 2,048 on 8 |
| Cross-shard median at 500 tx/s, with a relay that adds 1.8 ms and its own delay to a round trip | 9.5 ms | 7.3 and 7.2 with five cores a node; 6.9 with one |
| Cross-shard p99 and p99.9 at 220,000 | 10 and 50 ms | 8.6 and 11 for 20 s; 7.8 and 13, and 8.0 and 14, for 60 s |
| Ten minutes flat out | No failover | None, at 289,390 tx/s with a p99 of 27 ms, and the books were right |
| 10,000 logins | Twice the p99 | [Missed, and fixed but for a few half seconds](bugs/a-storm-of-logins-stalled-payments.md) |
| A silent machine | 0.3 s, and others within twice their p99 | **Missed** |

The ten minutes were of `kestrel-expiring`, keeping rows for 20 s, so that they fitted. **Expiry ended 106 s behind.** Only that run and pgbench's checked the books.

## A silent machine

One node was stopped for 3 s. The clients used the others. *Apart* are the transactions that did not need it.

| | p99.9 of the worst 0.1 s, ms | Apart, p99 before | In each 0.1 s from the stop |
|---|---|---|---|
| 4 nodes, 150,000 tx/s, 18,000 clients | 442 | 4.0 | 4, 48, 174, 185, 216, 311, 375, 422, 30 |
| The same, 36,000 clients | 426 | 3.9 | 5, 77, 188, 252, 307, 291, 224, 172, 3 |
| 12 nodes, 80,000 tx/s, 9,000 clients | 268 | 4.7 | 4, 6, 113, 5 |

With four nodes even the median of those apart was 15 ms before the failover, and 148 after it, so rows' locks are not the main cause. The failover took one turn of 30 to 39 ms, and three nodes then needed 0.5 s for the backlog.
A profile of such a recovery was flat. The suspect is admission, whose slots are held for a while by transactions that wait for the silent node.

Two runs made those slots expire after 10 to 20 ms, and one also gave new primaries a window of 256. **Both were spoiled.** They stalled for over a second as the 36,000 clients began, and the stop then had no effect, as if that node had already been failed over.
It had no clients, so it may have blamed its own network for three slow peers. That was not traced, and neither change is kept.

## The p99.9

The earlier 58 ms did not come again. The worst tenths of a second had three causes, and none is fixed.

| Cause | Their p99 |
|---|---|
| All of one node's shards blocked at once for 16 to 27 ms, each with two or three page faults. It came once in 60 s, and at least once in the ten minutes. The guess is the address space's lock, held while the host backs a huge page | 39 ms |
| One shard had 50 ms of turns of 4 to 8 ms, on its CPU. Slow turns' profile is flat | 29 |
| All four logs' syncs took 8 to 13 ms together, so the disk stalled | 24 |

Checkpoints were left as they are.
