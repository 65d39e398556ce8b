# Connections between nodes

**The problem.** The protocols ask little of the network: packets may be lost, but arrive whole. The
targets ask more. A killed node must be noticed at once, a healed cut must be usable within a second,
and on the test machines a packet costs about 0.1 ms of CPU, so bare acknowledgements matter.

**One connection for both directions**, so that acknowledgements ride on replies. When two nodes dial
each other at once, both keep what the lower id dialled. The other connection ends with a goodbye frame
and is read to its end, so it loses nothing and is never reported as a failure.

**The end that accepts greets first.** The usual order has a trap. A paused node's kernel goes on
accepting, so on waking it finds many greetings whose senders gave up long ago. Each looks like a peer
that came and went, which is the signal for a fast failover. With the order reversed, a caller that has
left never says who it was. The first packet arrives no later.

**After a cut.** TCP doubles its wait at each loss, so it sleeps for about as long again as the cut
lasted. Two options:

- `TCP_USER_TIMEOUT` of a second. It is one line, but it also closes the connection to a peer that is
  only slow to read, and sees nothing when a proxy in between has stopped forwarding. Not built.
- Notice silence ourselves: whoever gets bytes answers within 0.4 s, with an empty frame if need be.
  After 0.7 s without an answer, dial afresh every 0.4 s, and keep the old connection until a new one
  has got through. This is what we do.

Seconds from healing to the first packet, with two nodes in a network namespace, all their packets
dropped by nftables, and beside them a plain TCP connection that sends ten times a second. One run each.

| Cut, in seconds | 0.5 | 1.6 | 2 | 3.5 | 4.1 | 7 | 8.3 | 14 |
|---|---|---|---|---|---|---|---|---|
| Plain TCP | 0.36 | 0.09 | 1.35 | 3.19 | 2.53 | 6.53 | 4.99 | 12.60 |
| Ours | 0.17 | 0.04 | 0.16 | 0.05 | 0.01 | 0.13 | 0.05 | 0.13 |

**The loop.** Input only wakes the task that turns the node, which therefore runs after all the input
that was ready. Nothing is tuned: batches grow with the load. System calls on one of four nodes, counted
with `strace` (which slows that node, so take them as proportions), for each transaction of its clients:

| Kestrel | Transactions | `sendto` | `epoll_wait` | `fdatasync` |
|---|---|---|---|---|
| At 1,000 a second, debug build | 750 | 6.7 | 6.6 | 2.6 |
| Flat out | 2,978 | 1.4 | 0.10 | 0.10 |

**A wrong guess.** We chose tokio's `LocalRuntime` over a `LocalSet`, believing that the latter writes to
an eventfd at each wake-up. It does not: 1,109 and 1,023 writes in the same three seconds, and 4,977 and
4,976 calls of `epoll_wait`. `LocalRuntime` stays because it is one thing rather than two.
