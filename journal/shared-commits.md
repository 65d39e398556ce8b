# Sharing a commit

**The problem.** Kestrel has 50 busy households of four wallets, however large the cluster. At 220,000 a second each gets 88
transfers. A transfer holds one wallet for four hops and a sync, and the other for six hops and two syncs. Among 200 machines a hop
takes 2 ms or more, and four wallets then serve about as many as they are offered, or fewer. Their queues grew until they held every
client's connection ([scale.md](scale.md#what-broke-on-200-machines)). Escrow cannot help, since each transfer records the balance that it leaves.

**The wrong guess** was in that entry: that the locks had to be held for less time. Every way of doing so gains a fixed factor, and the
slowest machine of 200 is worse than the usual one by more than that.

| Option | By counting hops | |
|---|---|---|
| Backups vote and announce by themselves | 1.35 times the transfers | More packets, and a second meaning of "saved". |
| Start from a wallet's undecided balance, and commit after its writer | 1.5 times | Each decision still waits for the last to be saved. Aborts cascade. |
| Lock the home's wallet last, by running the job twice | About 1.6 times | More deadlocks, since the first lock is held longer. |
| Put a household's partitions on one node | About twice | The balancer would have to learn who meets whom. |
| Refuse early when a queue is long | None | Saves everybody else, but payments fail. |
| **Commit all who wait for a row together** | Grows with the queue | Built. |

Only the last was built. It is group commit again, one level up: what is slow is a round of messages, and a round can carry any number.

**What we do** (`passengers.rs`). Transfers from one wallet all have its partition as their home,
so they wait in one queue. The one that gets the lock runs its job, and then, before it prepares, runs theirs in the same attempt. To
the locks and to two-phase commit that is one larger transaction, so neither changed. Each passenger's reply is saved in the decision's
record under its own request, so sending it again is as safe as before. With no queue there is nobody to pick up, and it costs a look.

Eight real nodes in one thread, with a fixed delay on each packet and disks that sync at once. One household on four nodes, Kestrel's
own `transfer`, random arrivals for 10 s. Each cell is the transfers served a second, and their p50 / p99 in ms.

| A hop | Offered | One at a time | With passengers |
|---|---|---|---|
| 0.65 ms | 88 | 87; 5 / 15 | 87; 5 / 15 |
| | 1,000 | 15 | 1,006; 39 / 161 |
| 2 ms | 88 | 87; 23 / 89 | 87; 20 / 62 |
| | 200 | 121; 1,680 / 5,380 | 199; 45 / 130 |
| 3.5 ms | 88 | 66; 1,111 / 3,334 | 87; 76 / 197 |
| | 1,000 | 50 | 999; 152 / 521 |
| 6 ms | 88 | 37; 2,591 / 6,704 | 86; 164 / 393 |

The 15 a second is no misprint. A crowd that large on four rows used to thrash, with 1,800 aborts for each commit.

**What failed.** The first version stopped at 340 to 700 a second, with seats to spare. Once a row counts as
[crowded](hot-rows.md), whoever wants it first has its other partitions prepare. The second passenger did that too, for a lock that
the attempt already held, and the round trip ended the boarding.

**What a review found.** No wrong answer, but several ways for one transaction to hurt the others in its party.
The tests have 256 clients on one wallet, or just two or three.

| Trouble | What it did | Now |
|---|---|---|
| A passenger fails in each try of a slow carrier | The carrier never committed. | After three such tries it picks up no more. |
| A passenger needs a row of a younger, open block | The whole party waited for that block. | It breaks up when one attempt has lasted a second. |
| A passenger needs a partition that is away | The carrier waited for it too. | All try again at once. |
| A passenger is late in a costly call | Its job was dropped, which finishes the call without a pause. | It is awaited. |
| The catalog is changed under load | Its lock stayed in the table while any two holders overlapped, so every waiter held something and none was picked up. | Sharers leave the table as soon as no writer is left. |
| One in 200 fails in another partition | Nobody knows which, so all went on alone: 1.4 commits a round trip, not 43. | Parties shrink to a quarter at each setback: 6.6. |

The first cure for the block was to break up any party that had ridden for a second. Among slow machines healthy parties do, and
smaller ones are slower still. So did the older rule, which broke one up whenever it had given way and waited 100 ms in vain. With
512 clients on four wallets and a round trip of 50 ms, both together left 9 transfers a second, either alone under 40, and neither over 500.
Now it takes one attempt that lasts a second, or eight such waits in a row, and that test gets over 500.

Shrinking the party after an error at the home as well cut 41 commits a round trip to 12, with one in 20 failing. There the culprit is known.

The black-box check then saw one passenger in three put down, with 15% of its calls failing or canceled. So a job that fails at home is now rolled
back where it stands, and a cancel waits for its repeat, by when the party has mostly committed. We expected much of that. But on one wallet it made no difference
(29 commits a round trip), and on separate machines 42 such clients went only from 130 to 190 transfers a second to about 230.

**What is left.** If every round trip *jumps* from 1.3 ms to 50, nodes take detours and end each other's branches as tardy. Parties then
shrink, and 256 clients on four wallets fell from 180 transfers a second to 3, and had not recovered after 10 s. With that ending switched off it kept 113 to 233 a second for a minute. No test holds that case.
Letting a node end branches only while its median echo is under 40 ms stopped the collapse. But seed 249, with one lossy machine, then waited 1.6 s, so it was not kept.
The quickest peer's echo is the next thing to try.
A participant does not say whose work failed, so with one in 20 failing there, sharing gains little (0.9 commits a round trip, from 0.5).
The four homes still take turns, and each turn [begins with a deadlock](deadlocks.md#crossings). So a transfer waits
for about two rounds besides its own. Transactions in `BEGIN … COMMIT` are not carried, since their clients have seen results.
