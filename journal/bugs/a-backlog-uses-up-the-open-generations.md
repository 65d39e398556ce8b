# After a zone's loss, backlogs used up the open generations

Found by [the simulated run of 1,000 nodes](../busy-rows-on-machines.md#in-the-simulator). It is eased, and not cured.

**How it showed.** The cluster served 27% of its load after the loss. In the second second only a fifth of the commits got a span with their tickets. The rest asked the oracle for stamps, with their locks held.

**Cause.** With 16,000 partitions, the generations that are opened together have 32 spans for each, and all shards draw on them. A failover leaves every node a backlog, and a ticket woke all of it.
So the first node to hear of an opening used it up, and its packets told the others only that it was over. A waiter also looked again only at its own next ticket, whatever it had heard meanwhile.
That account is by reasoning, and fits the counters. It is no regression of the ticket's room, which at this size was the same in 0.6.

**Fix** ([`feed/spans.rs`](../../crates/transaction/src/feed/spans.rs)). A shard wakes only as many waiters as fit into half of the spans that are left, and does so whenever any packet tells of a later opening.
Up to 256 partitions it still wakes all.

| One run each, of the same seed; thousands | Before | After |
|---|--:|--:|
| Served in the three seconds after the loss, of 1,100 | 386, 296, 292 | 802, 487, 1,163 |
| Commits that wrote, in the second before the loss | 927 | 923 |
| In the first second after it | 365 | 770 |
| Ticketed commits in that second | 196 | 727 |
| Commits that wrote, in the second second | 287 | 494 |
| Ticketed commits in that second | 60 | 298 |
| Looks at a clock that had passed its ticket, in that second | 1,884 | 2,412 |

**What is left.** Under half of the load is served in the second second, and clocks still pass their tickets. The run ended after the third, so the recovery may not last. The books of both runs are unchecked.
Waiters that find no room with a new ticket are all woken, so that they can ask for stamps, and each stamp moves clocks past the open generations. That, and a million deadlock probes a second, are the next suspects.

**What did not show it.** We tried for a small scenario: 60 nodes, with lanes and relays' gaps scaled to those of 1,000, by a throwaway patch. None collapsed.

| 60 nodes lose a zone | Served, thousands | Cross-shard p50, ms | Clocks that passed their tickets, a second |
|---|--:|--:|--:|
| Usual hosts, 66,000 a second: room for 126 | 66 | 34 | 0 |
| Room for 32 | 66 | 36 | 33 |
| 64 generations at once | 65 | 41 | 0 |
| Noisy hosts, 80,000 a second: room for 126 | 73 | 403 | 544 |
| Room for 32 | 70 | 589 | 18,884 |
| The same, with a first form of the fix: four spans a partition, and all woken every 100 ms | 72 | 583 | 20,901 |

Opening more generations at once costs every commit 5 ms, and packets could not tell of them. So it was dropped.

**Test.** `a_backlog_leaves_open_spans_for_other_shards` and `a_writer_that_has_its_ticket_takes_a_span_that_any_packet_tells_of`, in `tests/tickets.rs` of `transaction`.

**Cost.** Above 256 partitions, one partition's waiters get half as many spans from each opening: about 14,000 a second with 3,200 partitions. While the oracle is silent, one may see its deadline 0.1 s later.
