# Reports at once take every node past its memory limit

Found by a tester of overload, overload-1, in 0.4.

**How it showed.** 200 clients asked at once for a report that gathers 70 MB. All three nodes went to between 1,860 and 3,271 MiB, under a limit of 512.

**Cause.** Two things were counted against nobody. A job may hold 256 kB unchecked, and 200 reports over 256 partitions are 17,000 jobs on each node.
And a reply was charged only when its job awaited it, however long before that it had come.

**Fix.** Three bounds, each in one place.

- `coordinator/unread.rs` weighs replies as they arrive, whatever gathers them. When they do not fit, the attempts that have most get `53200` in their place.
- `fiber/src/crowd.rs`: where the long jobs of several transactions crowd a thread, the allowance ends once the node has no headroom.
- [Reports on snapshots queue](clients-that-resend-stop-all-answers.md), so most of those that fit alone are answered.

The tester proposed sending rows against room that the receiver has reserved. That needs a new message, and so would do nothing until a cluster is finalized.

**Tests.** In `budget::together`, with a limit of 256 MiB: `reports_on_snapshots`, `reports_under_locks` and `replies_that_come_while_a_report_waits_for_a_lock`.
All three failed before the fix. The bounds were not taken out one by one. The tester's case peaks at 461 MiB of 512, in a debug build.

**Cost.** None for a report that runs alone.

## On a starved host
With the host's load at 50, `reports_on_snapshots` still failed in 10 of 20 runs, with up to 324 MiB of 256. Slow reports let nearly all the others in, and each asked 256 partitions at once.
Their replies stood in queues between threads and nodes, where nobody is charged.

- Refusing a reply at a sender without headroom did not help: 7 of 20 failed. It was undone.
- A report beside others on its shard now asks a 32nd of the partitions, and then as many at once as should fit its share (`gather_sparingly`). None of 20 failed. That costs a small report one more round trip.

Reports under locks were left out at first, and then reached 257 MiB once. They follow the same rule.
