# Seeds and mutants for 0.4

## Seeds

The aim was 200,000 new seeds, 40,000 of them on the final protocols. **Only 113,369 had been run** when this was written. The host was crowded, and the campaign mostly got two to five cores.
They start 420, 430 or 440 million into each theme's range, or at 5,720,000,000 and 5,942,000,000. The mix was half plain, 30% with shards, and the rest pipelined, archived or raised.

| Code | Seeds | Failed |
|---|---:|---:|
| Before the last changes of protocol | 23,750 | 3 |
| As `06bb60db` | 7,170 | 6 |
| `deddcf48` and three of the fixes below | 8,130 | 1 |
| As `e08ec84d` | 9,980 | 4 |
| As `9aedaeaa` | 16,630 | 0 |
| `242f46bd` | 21,570 | 0 |
| `20e7d48e` | 26,139 | 1 |

Two more failures, 5500000423 and 5500004260, came up while mutants were hunted.

| Seeds | What happened | Now |
|---|---|---|
| 5420000046, 5500004260 | [`cluster wait` missed a commit](bugs/cluster-wait-misses-a-direct-answer.md), and two bad disks then served old rows | Fixed |
| 400440001407 | [A bulky branch lost its writes](bugs/a-bulky-branch-was-committed-without-its-vote.md) | Fixed |
| 5500000423 | [A failover had no witness](bugs/a-failover-in-its-grace-has-no-witness.md) | Fixed |
| 407420000138 | [A commit had more events than numbers](bugs/finalizing-leaves-events-without-numbers.md) | Fixed |
| Five | [Waits of up to 806 ms after a kill](bugs/a-backup-that-changed-cores-is-slow-to-take-over.md) | Fixed |
| 1208420140016, 1208420140006 | [A gap in the archive](bugs/a-new-partition-that-moves-leaves-a-gap.md) | Fixed |
| 1200420140027, 1201420140034 | The archive never reached the cluster's highest clock. That was on a node with no role, from which no primary hears. The check now leaves those out, and its last restore must still have every commit. | The check was wrong |
| 408420000009, 408420070030 | Partitions had yet to move after 60 s. The first was still splitting, on shards that stall for 0.2 s. [So was the second](bugs/two-seeds-were-still-splitting.md). | Traced |
| 100420070098 | A wait of 523 ms in a move, where 500 are allowed. Not traced. | Open |

The test suite's own seeds showed [three](bugs/a-move-restarts-a-transactions-retries.md) more [causes of waits](bugs/a-lossy-machine-holds-others-up-twice-more.md).

## Mutants

Of 288, **all are caught but `drain`,** which is excused. About 20 fall only to stalls. The 283 older ones were run on the code of the first row above, and the five newer ones were applied singly.
At `20e7d48e`, `archive-child-mark`, which is newer still, was run with the four whose patterns had changed. All were caught.

The first try gave each up to 20,000 seeds, and spent a quarter of an hour on `tombstone`. The second gave each 300 or 600, and these needed more:

| Mutant | Outlasted | Now caught by |
|---|---:|---|
| `tombstone` | 6,000 | A new directed test. `relearn`, which only stalled, has one too. |
| `one-borrower` | 600 | A new test of the lock table |
| `erase-registration`, `pipelined-errors-confirm` | 1,200 and 1,500 | New directed tests, and later seeds |
| `pause-participants` | Its race's 300 | The directed test that it had. That race seems to have lost its aim. |
| `pin-term`, `redefinition-prepared` | 6,000 and 600 | The races, within 27 seeds |
| `inherited-decision-saved`, `early-catalog-recorded` | 600 | Seeds 746 and 4000001153 |
| `replicas-witness` | 1,600 | Four stalls |
