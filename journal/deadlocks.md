# Breaking deadlocks

**The problem.** Opposite transfers form lock cycles across partitions, where no node can see them.
Every rule that prevents cycles also aborts some transactions that were in none.

All of these are in `cc3c7e8`, and were removed in `93c8f3e`. In each, a loser is parked outside the queue
until the lock is free, except under wound-wait, where it starts again at once.

- **No-wait:** give way on any conflict.
- **Wait-die:** give way if behind an elder.
- **Wound-wait:** abort any younger transaction that is in the way.
- With a **grace**, the rule applies only after waiting that long.

Sixteen nodes, flat out for 2 s each. Kestrel had 512 clients and 300,000 riders. In `opposite-order`, 256
clients lock 2 to 5 rows in opposite orders, upgrade, and think. The first round ran while the host was
taking a sixth of our processor time, unevenly, so its Kestrel rates say little. The second round was
quiet, but ended at no-wait, which stopped making progress and used up the time allowed.

| | Kestrel tx/s | p99 ms | Aborts | `opposite-order` tx/s | p99 ms |
|---|---|---|---|---|---|
| No-wait | 79,940; 6,945 | 21; 532 | 0.80% | 2,992, and 8 gave up | 467 |
| Wait-die | 67,542; 85,178 | 27; 24 | 1.65%; 1.57% | 4,810; 5,236 | 229; 194 |
| Wait-die, 2 ms grace | 68,558 | 27 | 1.51% | 2,823 | 371 |
| Wait-die, 5 ms grace | 49,929; 102,585 | 31; 13 | 1.26%; 0.30% | 3,069; 4,429 | 432; 313 |
| **The same, renewed while the queue moves** | 61,527 | 26 | 1.19% | 3,764 | 399 |
| Wait-die, 20 ms grace | 64,514 | 29 | 0.04% | 1,901, and 20 gave up | 1,196 |
| Wound-wait | 71,645 | 30 | 0.12% | 5,129 | 162 |
| Wound-wait, 5 ms grace | 69,995 | 28 | 0.19% | 3,517 | 328 |

**We kept wait-die with a renewed grace.** In the quiet round the grace halved Kestrel's p99, which is the
number that matters, and cut aborts fivefold. Renewing it matters for one long queue: a counter that is
held across the network did 961 and 894 tx/s, against 426 and 344, because its waiters no longer all
leave and come back.

Review then showed that renewal could hide a real deadlock for as long as other traffic kept the queue's
head changing, so it now ends after a second.

**A wrong guess:** that a grace helps everywhere. Where most conflicts *are* deadlocks, each costs the whole
grace, and plain wait-die is 18 to 57% faster.

**Wound-wait did best** on `opposite-order`, and may be as good on Kestrel; these runs cannot tell. We
held back for a reason that they do not show. Under it the young wait without limit, in the queue. A reader
behind one payment that is in doubt would then hold up every credit to the settlement row for the whole
failover, where under wait-die it steps out. Wound-wait with such a way out is the next thing to try.

## A grace that follows the network

Between machines a lock is held for 10 ms or more, so a grace of 5 ms makes payments give way that had only to wait. It
seemed plain that the grace should be twice the measured time of a commit, up to 40 ms, and `df6ee9e` made it so. A
comparison with an older commit, made for another reason, then showed a loss, and switching one thing at a time found it.

| 16 nodes flat out, 2,048 clients, three runs | tx/s | Cross-shard p99, ms | Conflict aborts a second |
|---|---|---|---|
| Twice a commit's time | 151,000; 152,000; 137,000 | 142; 124; 188 | 7,600 to 9,400 |
| **5 ms** | 161,000; 159,000; 160,000 | 42; 41; 39 | 2,700 to 2,800 |

The longer grace gave *more* aborts. A true deadlock sits for all of it, holding two busy wallets, and those who queue
behind it meanwhile hold others. So it is 5 ms again. The waits that it was meant for were behind readers of the hot row,
and [those no longer block anybody](reading-a-hot-row.md).

## Standing back

On 200 machines each of Kestrel's households gets 88 transfers a second among four wallets. A small model of that said
that all is well at 1.4 ms a hop, and that at 1.8 the household collapses, with over a hundred aborts for each commit. Real machines
agreed. Once a queue forms at each wallet, whoever is next takes its first lock, and then stands at the back of another queue
with it. Nearly every grant makes a deadlock, and all who are behind give way and come back together.

| In the model, with 1.8 ms a hop | p50 / p99 of a transfer, ms | Aborts a commit |
|---|---|---|
| In order of arrival | collapses | over 100 |
| A longer grace behind a holder that has prepared | collapses | over 100 |
| In order of age, and one who holds nothing never gives way | collapses | 2.3 |
| **One who holds nothing stands back** | 43 / 219 | 0.48 |
| The same, and a certain deadlock of two is broken at once | 39 / 203 | 0.45 |
| Locks taken in a fixed order, which SQL does not allow us | 40 / 202 | 0 |

So a waiter that holds nothing lets those who hold other locks go first (`courtesy.rs`).
On 12 machines, in turn, the cluster served 10,800 to 13,200 a second of 13,200, against 3,600 to 4,800
([the runs](earlier-machines.md#the-busy-households-at-their-200-machine-rate)). Breaking deadlocks of two at once was built too. With delayed links
on one machine it gave a household 0 to 5% more, and we left it out.

**What failed.** At first a waiter stepped up again only after 100 ms at the front. On the counter that is held across the network, some
then waited for the whole run. Now all step up once six who passed them are waiting, since that is a bottleneck and not a knot.
And we had argued that nobody waits for one who holds nothing. But it shares the catalog's lock, so it could
deadlock with a change of the schema until that ran out of patience. Ten of 19,200 seeds failed, and none once
they stepped up for that too.

## Crossings

Once waiters [share commits](shared-commits.md), a household's four homes take turns, and nearly every turn begins with a deadlock. So
breaking those at once, which had gained nothing, was worth a second look. An elder's prepare that finds a lock held by a younger transaction
at *its* home can end that one on the spot, without a message. These are transfers in that entry's eight nodes, p50 / p99 in ms, from one binary
with a switch for each rule.

| The elder ends the younger | 4 wallets, 88 a second, 3.5 ms a hop | 4 wallets, 400 a second, 0.65 ms | 10 wallets, 2,000 a second, 0.2 ms | 50 wallets, 1,000 a second, 2 ms |
|---|---|---|---|---|
| Never | 76 / 197 | 10 / 48 | 47 / 166 | 19 / 76 |
| **If that is waiting for the elder's home** | 63 / 174 | 9 / 38 | 25 / 97 | 19 / 73 |
| The same, and nobody gives way to a transfer that has prepared | 58 / 178 | 39 / 325 | 90 / 317 | 20 / 72 |
| If it is waiting for any partition | 59 / 153 | 18 / 82 | 12 / 61 | 20 / 74 |
| The same, with a third of the grace | 63 / 146 | 21 / 69 | 4 / 26 | 21 / 74 |

We kept the one rule that was never worse (`deadlock.rs`). The last rows show what is left to gain where
rows are few and the network is quick, and that a grace is the wrong tool there. **A wrong guess:** that a transaction which has
prepared its only participant waits for nobody. With a crowded row it prepares first and locks its home last.
