# Release 0.4, measured

## A thousand nodes on one machine

At `242f46bd`, optimised without LTO, on 32 cores with nothing else running. The target was to form within a minute, and to hold 2,000 a second with no needless failover.

They formed in 7.6 s and in 12.8 s, where 0.3 had not in 600. Kestrel's schema took 20 s. An idle node took 1.1% of a core and 39 MB.

| 2,000 a second offered for 20 s | Served | Cross-shard p50 / p99, ms | Never sent |
|---|--:|---|--:|
| `scripts/size many-nodes`: 256 clients, and a kill half way | **1,459** | 1,630 / 5,931 | 7,273 |
| 512 clients and no kill | 1,863 | 354 / 1,360 | 0 |
| The same cluster again | 1,985 | 375 / 1,229 | 0 |

None failed, the books were right, and the second cluster had no failover. The trial itself fails, and was behind before its kill: a payment takes so long that 256 clients cannot send 2,000 a second.
Some 700 threads were waiting for the one disk at any time, and the cores were about 90% busy, half of that in the kernel.
