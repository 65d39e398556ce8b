# Blocks that read busy rows and then wrote them stopped committing

## How it showed
A developer found it with `busy-blocks -D form=2`, on real nodes of 0.5 and 0.6: of 600 clients' transactions, hundreds gave up after 30 s. With `-D busy_blocks=100` and 200 clients, the scale simulator commits nothing.

## Cause
There were two.

- A statement learns to lock exclusively once most of its reads are upgraded. A victim that had read three rows died at its first upgrade, and counted as one of three. So a storm of deadlocks kept its cure from being learnt.
- With many holders for each lock, each probe reached every waiter by up to eight edges. The probes took all of the nodes' time, and so the deadlocks were not broken.

## Fix
A victim's reads that it has not upgraded no longer count. Two that wait to upgrade one lock probe only each other at first. A waiter that has passed on eight probes passes each further one to a single holder.

## Test
`blocks_that_all_read_and_then_write_busy_rows_go_on_committing`, in the scale simulator's `collapses`. Its 100 clients did 18 commits a second before, and 136 after.
On real nodes 200 clients went from under 6 to about 600.

In the simulator 200 still committed nothing. Its wrapper of the engine dropped the news of a lost deadlock, so the first fix never ran there. It passes that on now, and the test runs 200 clients too.

**A wrong guess:** that traces through queues were the cause. In that storm they do make 38 MB a second from each node, since each probe begins one and each goes to every holder.
[A patch](../patches/bounded-traces.patch) bounds them. Without the lesson it helped 200 clients on one network, and stopped 100 on another. It was not tried with the lesson.

## Cost
A cycle through a waiter with several holders, and with many behind it, can take more rounds to find.
