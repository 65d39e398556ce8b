# The load generator

## The problem

`examples/kestrel/run` drives pgbench, which gives up on a broken connection, cannot tell whether a lost
payment committed, and cannot merge the waits seen by several machines. It also shares the machine with
the nodes, so whatever it costs is taken from them.

## A workload is data

The obvious way was a Rust function for each kind of payment. Instead `shardline bench` reads pgbench's
own script language, the integer part of it, and a small manifest. Kestrel's scripts are used unchanged,
so the two tools cannot drift apart in mix or key distribution, and eight more workloads needed no Rust.
Each ran against PostgreSQL 15 first, with its books right, so a wrong book on Shardline is Shardline's.

## Lost replies

Every try of a transaction replays the same random numbers, so it carries the same request id, which each
workload stores under a unique key. After a lost reply the client sends it again to another node, and a
duplicate key means that it had committed. So the count of stored payments must equal the acknowledged
ones exactly, even through faults. Killing one of 12 nodes at 10,000 tx/s broke 43 connections; 6 of their
payments had committed, and none was left unknown.

## What it costs

Kestrel flat out on 4 nodes, 256 connections, 5 s, on a machine that was busy with other work (load
average 60 to 90 on 32 cores). Microseconds of the generator's CPU for each transaction, in two runs:

| Generator | User | System | Total |
|---|---|---|---|
| pgbench with its log, 8 threads | 17, 20 | 30, 30 | 46, 50 |
| `shardline bench`, 4 threads | 13, 14 | 18, 20 | 31, 35 |

That is a third less, where we had hoped for a quarter of the cost. The guess was that pgbench's cost lay
in its own code and its log. It lies mostly in the kernel, and so does ours: 61% by `perf`, with exactly
one `sendto` and one `recvfrom` a transaction. On loopback the sender pays for the whole delivery and for
waking the receiver. Against PostgreSQL, which has a process to wake for every request, we were no cheaper
than pgbench: 4.7 s of CPU against 3.7 s for 75,000 transactions, our check of the books included.

Two ways to go lower were left alone. A protocol client of our own, in place of `tokio-postgres`, could
save only that library's part of the remaining 39%. Several transactions in one packet would save more,
but they would queue behind each other on a connection, and the waits would no longer be a user's.

The first [was built later](the-tail.md).

## Counting waits honestly

- Arrivals are a Poisson process, and any free client takes the next, so a stall is charged to everyone
  who would have come during it. Arrivals still unsent 2 s after the end are reported, not dropped.
- Tokio's timer rounds up to a millisecond, which would have been added to every wait. A `timerfd` is used.
- The warm-up at first left out transactions by when they were *due*. An overloaded PostgreSQL spent a whole
  run on those, and was reported at 0 tx/s. It now goes by when they *ended*.
