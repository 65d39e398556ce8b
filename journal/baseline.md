# The baseline

Commit `4abcff2` is the first version that ran Kestrel end to end, with the books
right on 1, 4 and 16 nodes. It already had escrow locks and deferred work. Later speed is measured
against it.

Sixteen nodes and the load on one virtual machine with 32 cores and one disk; a million riders; runs of
3 to 6 s; cross-shard waits in ms. Three runs, alternating with those of `b8441f1` in
[`docs/reference/benchmarks.md`](../docs/reference/benchmarks.md).

| | tx/s | p50 | p99 |
|---|---|---|---|
| pgbench, flat out, 256 clients | 59,851; 68,661; 63,834 | 5.3; 4.8; 4.7 | 28; 28; 40 |
| pgbench, 50,000 offered | held | 4.9; 4.5; 4.7 | 205; 182; 414 |
| `shardline bench`, 100,000 offered | held | 7.0; 7.4; 6.4 | 90; 178; 70 |
| `shardline bench`, flat out, 2,048 clients | 136,777; 135,311; 142,976 | 20; 20; 19 | 88; 83; 85 |
| `wholesale`, flat out | 53,804; 56,084; 50,548 | 6.6; 6.7; 6.5 | 34; 21; 51 |
| `counter`, flat out | 422; 417; 459 | 602; 635; 582 | 995; 1,028; 922 |

An hour earlier, on a host that was busier, the same commit gave 49,319 to 64,787 tx/s with 256 pgbench
clients, and did not hold 100,000. Compare only within one sitting.
