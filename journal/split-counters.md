# Split counters

**The problem.** One thread takes about 37,000 additions a second. Kestrel's settlement row needs 88,000 on 1,000 machines.

| Option | Against |
|---|---|
| Lasting shares on several nodes, each with a part of the balance, summed by a read | Every reader, scan, lock, index, split and the feed would have to know that a row is in several places. Shares must be rebalanced near a bound, and merged. |
| Batch the claims at an aggregator | A round trip and an fsync more for each payment |
| **Short-lived shares: a prepared escrow claim, taken ahead of need and spent elsewhere** | A payment still needs the owner once a share has run out, so the owner's failover stalls them all, as before |

Only the last was built. To the owner a share is one more prepared writer, so bounds, locks, snapshots, changes of schema and splits needed no change. The jobs run on a copy of the row, by the same means
as a [last agent's](last-agent.md). The outcome lists each commit with its stamp, which is all that a snapshot or the feed needs.

Only deferred jobs go to a share, and only if they are all that their transaction has for the owner. Anything else, such as `RETURNING`, goes to the owner as before. A job that a share cannot serve is run again,
and its node then leaves that counter alone for ten seconds, or a workload that always fails there would pay twice for ever.

**One new wait.** A transaction that has prepared in a share and then waits for a lock elsewhere keeps the share open, and the counter's readers with it. Following deadlock probes through a share would not survive its failover. So such a straggler is aborted after a few commits' time, and goes to the owner.

## Measured

Only in simulation; the run on 200 machines came before shares, and needed none. With 100 nodes and nothing but 60,000 fares a second for one row, shares ran 68,000 jobs a second
while they worked off a backlog, and the owner settled 200 shares a second in their place. In Kestrel they let 500 nodes keep up, but [not 1,000](two-hundred-machines.md#a-thousand).

- **A wrong guess:** that three shares would do. Their holders then had as many callers as the owner had had.
- **A hang** (seed 9000001786): work that arrived after its own abort left an orphan in a share, which nobody would end.
- **Not mended:** beside a lossy machine in a cluster of three, with the threshold set to 4 a second, payments queued at the owner for up to 1.9 s (seed 9600006394).
