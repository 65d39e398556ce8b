# The stall of seed 922 is not explained

## How it showed

At f939824, 48 clients locked one row of several tables in any order, beside changes of schema. In two runs of a build with debug assertions, statements
had no answer 40 and 70 s after the load had ended. Nobody saw what they waited for.

## What was tried

The same mix was run with `pg_stat_activity` and `shardline_lock_waits` read every 3 s from the end of the load: three times on this release, and four times on
a release build of f939824. Each backlog had gone within a few seconds. The endless recursion in the mix was never found at the head of a queue.

Advisory locks are not the cause, since the mix only tries them. Three of its changes of schema with `LISTEN` behind them did not
[hang](crashes-1-listen-in-a-migration-stops-the-cluster.md) f939824 either. That release also [starved writers](transactions-5-a-writer-starves.md), and stood still in
[cycles through lock queues](known-11-cycles-through-lock-queues.md). Both are fixed, but nothing ties them to this stall.

A build of f939824 like the one that stalled, with debug assertions and without claims in a speculative branch, ran the seed 24 more times. Every
backlog had gone within 6.2 s. With 96 clients and partitions splitting meanwhile, eight runs took 4 to 12.5 s, against 2.5 s at most for four
of this release. The last to wait in the slowest were a split, and a transaction with the endless recursion, but no wait was as old as 2 s.
So that release's backlog grew with its clients and drained slowly, and no run stood still.
