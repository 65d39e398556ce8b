# Repartitioning

**The problem.** A join whose sides are in different partitions ran at its coordinator. One of 10 million rows by 1 million got `53200`, and by 10,000 it took 36 s.

| Option | Why not |
|---|---|
| Broadcast the small side | A piece goes to a partition, so 256 would each hash all of it |
| Group before the join | A partition's 39,000 trips have nearly as many riders |
| Partitions send to each other | Needs state between pieces, and its cleanup after every failure |
| **The coordinator forwards parcels, undecoded** | Chosen. All moved bytes cross one node, and each further pass scans again |

Only the last was built. A run samples one partition to choose between it and the usual plan.

## Measured

Single runs on a crowded host, with no payments beside them. Four nodes have one core and 4 GiB each, and no LTO; PostgreSQL 15 has three parallel workers. Seconds, and in brackets those of CPU:

| 10 million rows | PostgreSQL | Repartitioned | With a shard's pieces one at a time | The same, 100 million |
|---|---|---|---|---|
| A sum | 0.6 (1.6) | 0.5 (1.2) | 0.6 (1.0) | 2.6 |
| 10,000 groups | 0.9 (2.9) | 2.2 (6.9) | 2.5 (5.6) | 14.5 |
| A group for each ten rows | 7.8 (7.8) | 5.7 (16.9) | 4.7 (10.6) | `53200` |
| `count(DISTINCT)` | 3.3 (3.4) | 3.9 (10.6) | 3.7 (8.4) | 71.5 |
| A join with a tenth as many | 3.3 (12.5) | 4.3 (14.2) | 4.1 (10.1) | 56.4 |
| A join with 10,000 | 1.4 (4.8) | 2.4 (7.4) | 2.5 (4.9) | 32.5 |

The profile showed hash lookups first, since a shard interleaved 64 pieces, each with its own table. Hence `execute/turns.rs`.

At 100 million no node passed 2.8 GiB. The statement that failed was charged 858 MiB, probably for messages that the network had long freed. Those no longer count, but that run has not been repeated. At a tenth of its size and memory, 10 million rows into a million groups with 410 MiB a node, it succeeded: in 20 s, with a dev build on a crowded host.

## Not built

- Combining a shard's partial groups before they are sent. With 10,000 groups that would send a 64th as many.
- Partitioned tables and `UNION`.

## Attack

Forty joins and groupings of 120,000 rows, 35 of them with a plan for many rows, gave PostgreSQL's answers: outer joins, keys of mixed types, NULLs, nested exchanges, and rows wide enough for several passes. None was run under faults.
