# One rule for deadlocks

**The problem.** Wait-die aborts transactions that are in no cycle. [Eight rules](deadlocks.md) had grown up to soften that, and transfers that lock in
key order still failed 1 to 3% of the time, and TPC-C's payments 43%. Programs written for PostgreSQL do not retry.

| Option | Against |
|---|---|
| Wound-wait | It still aborts without a cycle. Not built. |
| A central detector | A node on the path of every contended transaction, and one more failover |
| Timeouts | Either slow or wrong |
| **Edge chasing, with queues in order of age** | Messages, which had to be rationed |

Ordered transfers now have no aborts, and TPC-C had 6 in 23,517.

## What went wrong on the way

- **Probes can be the load.** A reader of a hot row waits for hundreds of holders, and 200 simulated nodes sent 1.8 million probes a second.
  A waiter now probes eight holders a round. Its first probe goes everywhere, and later ones only through younger waiters, since every cycle has an oldest.
- **Delaying the first probe** for every wait on a loan saved more, but seed 337 then waited 1.47 s. Only a loan that waits for another loan is delayed now.
- **A victim that came straight back** took a shared lock again and closed the same cycle. After two deadlocks it backs off exponentially.
- **Dropping duplicate probes hid a cycle.** In seed 7500001581 a probe reached a waiter by a short cycle first, whose victim kept coming back, and its
  way through the long one was then a duplicate. A probe is now tested for closing a cycle before it is filtered.

## A waiter must not stop a hot row

In strict order of age, one reader behind an idle transaction stops every addition to the row. With no order, the reader starves. So a waiter holds up the
queue for as long as a commit takes, then *yields* until the present holders have gone, and then holds it up for twice as long. That one rule serves readers,
changes of schema and [splits](partition-splits.md).
