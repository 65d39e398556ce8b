# What a statement of an open transaction costs

**The problem.** `BEGIN … COMMIT` was slow beside PostgreSQL: pgbench's TPC-B by 2.6 times with 8 clients, and sysbench by 57.
Counting showed why. After each statement, *every* partition that the transaction has reached confirms through its backup that it still has
the locks. So a statement takes three round trips behind the client's own, and the confirmations grow with the square of the transaction's length.

| For each commit | Pieces of work | Confirmations sent alone | With pipelined writes | Lock waits |
|---|---|---|---|---|
| TPC-B, 8 clients | 5 | 7.9 | 0 | 0.00 |
| `kestrel-statements`, 512 | 4 | 5.3 | 1.5 | 0.01 |
| `opposite-order`, 128 | 6.7 | 15.6 | 8.4 | 0.9 |
| TPC-C, 64 | 19 | 75 | 16 | 0.3 |
| sysbench, 1 | 350 | 1,427 | 659 | 0 |

Those rounds buy opacity: even a transaction that a failover has doomed never sees new rows beside old ones.

## Designs

All five were in one binary, on 16 nodes and 32 quiet cores. Each figure is the median of three runs of 2 or 3 s, in transactions a second.

| | TPC-B, 8 | 128 | TPC-C, 64 | `kestrel-statements` | `opposite-order` | sysbench, 8 |
|---|---|---|---|---|---|---|
| Confirm all, after every statement | 1,296 | 11,227 | 2,109 | 27,752 | 5,714 | 150 |
| **A. A bare write confirms only where it went** | 1,419 | 13,125 | 2,600 | 32,028 | 6,136 | 187 |
| B. A bare write confirms nowhere | 1,795 | 15,407 | 2,762 | 34,026 | 6,309 | 203 |
| C. Confirm all, beside the work (at best) | 1,451 | 12,186 | 2,344 | 32,396 | 6,262 | 177 |
| No statement confirms (a bound, and unsafe) | 1,962 | 16,418 | 3,414 | 38,641 | 7,802 | 295 |

A *bare write* is one whose whole answer is `INSERT 0 1`, `UPDATE 1` or `DELETE 1`. Rows, errors, notices and any other count are facts on which a client may act without
committing, so they are confirmed as before.

- **A** is what we kept. The write rests on no stale row. That the earlier locks still hold is left to the next statement that says more, or to the
  commit, as CockroachDB leaves its pipelined writes.
- **B** is faster, but lets a deposed primary answer `UPDATE 1`, against the promise that no node answers from stale data.
- **C** gives up nothing, but is right only for rows that have not changed since the statement began. That needs each gateway to remember LSNs, and a second round
  for any busy row. We measured it without either, and it still did not beat A by much on anything, so we did not finish it.

The simulator's old seeds hold every step to opacity as before. Those from 100,000,000,000 pipeline half of their steps, and catch two mutants.

**A wrong guess.** On a busy machine B seemed to make TPC-B 3.7 times as fast. The load had changed between the runs.

## What is left

Even with no confirmations at all, we would miss the targets.

- **TPC-B with 8 clients** is latency. Each of its five statements goes to another node, and its commit takes two fsyncs in series on two machines each. Next we would try
  parallel commits, which would save one of those, and having the backup answer the gateway directly.
- **TPC-C** was still gaining from more clients at 128. Its statements come one at a time, and its reads still confirm everything. Next: one confirmation for each node, not each partition.
- **sysbench** cannot be won by a serializable database. PostgreSQL itself falls from 8,527 to 410 at `SERIALIZABLE`, since a transaction reads 400 mostly hot rows and then writes three.
  So only a few can run at once, and only latency counts. Ours is 21 ms: 350 pieces of work, nearly all for its ranges, and a prepare record in each partition that it read.
  In buckets it has 25 pieces, of which ten are for its four writes and their index, and takes 13 ms. Next: one piece of work for each node, and no log record for a partition that was only read.

## Commits that failed after a move

On 16 healthy nodes pgbench saw 12 of 7,595 commits fail with 40001, while the balancer made 18 switchovers. We guessed that moves were cutting transactions off. They were not:
the branches were safe at the new primary, but the partition that took over the commit had an older route than the gateway, and the old primary said that the locks were lost.

It now bounces such a prepare. That alone cured nothing (20 of 17,321), since its redirect came first, and the coordinator then asked the new primary after work that had never reached it.
With the redirect after the bounce, none of 16,336 failed in 36 switchovers. No test holds this: the simulator lets an interactive transaction fail during a move, as one that outlasts the quiescing still does.
