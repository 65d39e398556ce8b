# Overload, and the bystanders of a failure

[`docs/benchmarks.md`](../docs/benchmarks.md) has Kestrel's figures. This is what lay behind them.

## Thousands of clients on one row

Kestrel at twice its peak never collapsed, so we took admission to be done. Then we gave the other workloads 6,000
connections. A place at a node lapses after 0.2 s, so that a dead partition cannot fill them all. But so did the
places of those who waited for a hot row, and all 6,000 got in. Each who left the lock's queue then had all the
others looked at again, until the node was taken for dead.

Four nodes on a busy machine, flat out for 4 s, one run each; tx/s.

| | 128 clients | 6,000, before | 6,000, after |
|---|---|---|---|
| `counter-stored` | 509; 477 | 6, and 5,882 failed | 479, and none failed |
| `swept-hot-row` | 10,841; 4,386 | 3,051 | 7,876 |
| `opposite-order` | 1,496 | 470 | not run again |
| `kestrel-statements`; `wholesale` | 5,248; 9,968 | 5,293; 10,379 | not run again |

Two things changed at once. A gateway lets only 48 whole transactions go to one home, and those places lapse only
while nothing finishes there ([`admission.rs`](../crates/postgres/src/admission.rs)). And a release looks only at
the waiters that it can help. A queue at the lock itself would be exact, but those in it have already prepared
elsewhere. A block has no home, so `opposite-order` gains nothing by the first, and is still **short of 80%**.

## Who else waits when a node stops

At half of the peak, the p99 of payments that need nothing of a paused node should stay within twice the usual. It does not.

- We guessed at full admission queues and at the reader of the settlement row. But for the first 0.4 s the others' p99
  hardly moved.
- Then came a spike of 80 to 110 ms, when stuck payments gave up their wallets, which suggests that others had been waiting for
  those: 5% of Kestrel's load is on 1,000 riders. A payment now lets go at once of a wallet that is wanted, if it waits for
  a partition that is late with an echo. In the one run since at that grain, the spike was 23 ms.
- The rest comes after the failover, and is not mended. A fifth of 0.6 s of load is then let go at once, on the few
  nodes that took over, and everybody queues behind it. At a quarter of the peak it is seven times smaller. Letting new work
  pass old would help the others, but the old has only 0.4 s of its own second left. We did not try it.

**Why one pause cost 1.86 s.** This is a reckoning, not a measurement. A node has two partners, so each inherits half its primaries,
and the cluster can then do about seven tenths of what it could. That run was offered 88,000 a second, and with 16,000 connections
the same cluster had just served only 128,000. So the backlog had nearly nothing to drain with. It fits eight nodes too: with a peak of
78,000, they drained a backlog at 52,000. Four partners would share the load more widely, for more packets at all other times.

**Admission matters after all in a small cluster.** On eight nodes the others' p99 was 82 ms in the very first quarter second, and
throughput halved. There a third of a gateway's payments are stuck, which is more than its 256 places can pass in the 0.1 to 0.2 s
that they take to lapse. Fewer places made it worse on 16 nodes too: with 128 the others' p99 rose at once, to 60 ms, and with 256 it
stayed at 7 to 10 ms for half a second. A place should be freed as soon as its transaction is known to wait for a silent node.
