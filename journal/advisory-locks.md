# Advisory locks and notifications

Migration tools take an advisory lock before anything else, and queues wake their workers by `NOTIFY`. Both belong to a
session, which lives on one node and dies with it. Both must hold across the cluster and through a failover.

## Where a lock lives

| Option | For | Against |
|---|---|---|
| An ordinary two-phase lock on a made-up key | No new state, and deadlocks are already handled | It dies with its primary while its client believes that it holds it. It cannot outlive its transaction, or be released by `ROLLBACK TO`. A younger waiter gets 40001 and does not wait |
| A table in the memory of one node | Fast | A second failover protocol |
| **A row that holds the lock's queue, changed by short transactions of its own** | Replication, moves and exactly-once requests come free | Two commits for each lock |

The first would have done for transaction-level locks alone, but the two kinds must exclude each other.

**Unlocking sends nothing that has to arrive.** Each entry in a queue has a random number, and counts only while
its session claims that number. Whoever is blocked asks the holder's node, and removes an entry that nobody claims. So
a canceled request, a lost release and a restarted node are all one case. The first design removed entries by pid. That
can grant a lock twice: the session locks again between the answer and the removal.

**A silent node.** Its locks must be freed, but it may only be paused. A lease that expires would make a clock decide
an answer. So a node's lease is a row, which a waiter deletes after twelve unanswered probes, and which each writing
transaction of a lock's holder reads as its last work. The order of those two transactions decides. Read at the start,
the row would stay locked by idle transactions, and they would all fail with its partition.

**Deadlocks.** Waiters follow each other's claims, so a cycle of advisory locks is found exactly. A cycle through a
row's lock is not, and here a plain read takes one. A waiter that may hold rows therefore gives way to a holder that has
been in one statement for `deadlock_timeout`. That is sometimes needless, and costs a retry.

Entries of a node that died stay until someone wants the same key. Nothing sweeps them.

## How a notification travels

| Option | Against |
|---|---|
| The sender's node tells the others after the commit | If it dies in between, a committed job wakes nobody |
| One row for each channel, appended to | Senders conflict, and those in interactive transactions get 40001 |
| **A row for each transaction and listening node, written with the commit** | One more participant, and a commit to delete it |

The message that follows the commit is only a hint to fetch. With no listeners nothing is written. A fetch deletes
nothing until the next one confirms it, so one whose outcome is unknown loses nothing.

## What runs where

Counts of locks and lists of notifications could have travelled with a job, as settings do. But a job may be run again,
or canceled with its reply lost, and a lock taken by such a run would leak. So a job that needs its session stops, and is
run on the session's node, where an earlier run can be taken back. A payment never meets any of this.
That alone made the first row of a table with a notifying trigger get the serial number 2. So the planner now foresees the
need where it can, and stopping is left for dynamic SQL.

A pid has 14 bits of its node's id, so a login needs no message and works while partitions are down. Two nodes can share
those bits; a signal to a pid that two sessions have is refused.
