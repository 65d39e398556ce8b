# What six machines say about two hundred

**The plan** was Kestrel on 12, 50 and 200 machines. We got seven, and three requests for more, ten minutes
apart, were refused. So we asked six the questions that 200 would have answered. The runs are in
[the benchmarks](../docs/benchmarks.md#separate-machines). Nothing here was measured on more than six.

## Where a payment's time goes

In the run with the best median, a bare round trip took 1.08 ms and a sync 0.39 ms.

| | In series | Which would take | Measured p50 |
|---|---|---|---|
| A tap | 3 trips and a sync | 3.6 ms | 4.8 ms |
| A cross-shard payment | 5 trips and 2 syncs | 6.2 ms | 8.4 ms |

So the target of five bare trips is out of reach before any work is done. To come near it a trip must go,
and the first to take is the one from the gateway to the home, by a client that sends to the home itself.
That client has not been built.

We guessed that the rest was queueing. But at 50 a second a node, payments were no faster: 9.5 ms. The bare
trip was slower then too (1.75 ms), presumably because idle virtual processors are slow to wake.

**Sending work with the prepare** is worth less than its count of trips suggests. In the quietest run of
each kind, the cross-shard p50 was 9.2 ms with it and 11.0 ms without, for 5.1 packets a transaction against
6.0. Our first run without it gave 18.2 ms, and we would have claimed a factor of two had we not recorded
that the hosts took 13% of the median machine's time during it. Across the five ordinary runs, too, the p99
rose roughly with the time stolen from the worst machine: 18 ms at 6%, 33 ms at 24%.

## Can one row take its share?

On 200 machines the settlement row gets 17,600 fares a second, and is read ten times a second. Offered just
that, six machines held 11,386. Without the reads they held it all, so the trouble was not escrow. A read
waits for the pending additions, and new ones queue behind it or die: 218,000 commits took 131,000 lock waits
and 85,000 aborts, with the row's node at 92% of a core.

Work on the locks that was under way cured it. Releasing a hot row no longer walks its queue, and a waiter's
grace lasts while the queue moves. We did not measure the two apart. The same load then held, with that node
at 60%. The reads still cost 15 aborts for every 100 commits.

## Can one node take that row's packets?

That is the doubt that remains. Five peers batch well: those fares took 2.9 packets each in the whole cluster.
From 199 peers, each sends only about 100 a second, so few would share a packet. To see the cost without
batching we ran 48 nodes on the six machines, at 6,600 a second, of which about 590 write the settlement row.

| Each second | Packets sent | Packets received | CPU of a core |
|---|---|---|---|
| The median node | 1,074 | 1,082 | 10.7% |
| The busiest, which we take to hold that row | 1,870 | 2,277 | 16.4% |

That is about 3.4 packets and 100 µs for each hot payment. At 200 machines, with refunds, it would come to
67,000 packets a second and two cores, and a node has one. Batches do grow as a node gets busy (5.1 packets a
transaction at 1,100 a second, 0.8 at 8,000), so the figure is pessimistic. Still, **we expect that node to be
the limit somewhere below 200 machines**, and its waits to grow first. The remedy would be to hold shares of
the row on several nodes, and have a read gather them. It has not been built.
