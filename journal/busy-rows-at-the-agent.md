# Busy rows: which partition is the agent, and what it waits for

## The problem

On 200 machines, the slowest 1% of cross-shard payments spent nine tenths of their time at the households' wallets. All of a household's payments pass through one last agent.
So the time for which the agent holds a row bounds their rate, and the agent's machine sets their latency.

All figures are from the scale simulator: 48 noisy machines at 52,800 transactions a second, 12 households, and a zone lost after 6 of 16 seconds.
That is `scenario busy-rows` as a `run` with `--no-drain`, so the books of these runs were not checked. Times are in ms. Runs that hardly differ vary by a fifth.

## Options

Machines were not yet ranked in these runs, which had no `--settle`.

| Cross-shard p50 / p99, and the households' p50 | Seed 1 | Seed 3 | |
|---|--:|--:|---|
| Before | 187 / 3,315; 610 | 1,651 / 6,724; 3,683 | Seed 2: 148 / 1,680; 276 |
| A. One ticket, before the locks | 567 / 4,975; 1,228 | 1,505 / 6,079; 3,037 | Kept |
| **A, and B. Room for 128 stamps a ticket** | **131 / 1,452; 230** | **375 / 1,989; 649** | Kept, as 126 |
| A, B, and C. Loans in order from the first try | 136 / 1,591; 211 | 288 / 1,886; 551 | Not kept |
| A, B, and D. Register with the usual agent early | | 385 / 2,306; 723 | Not kept |
| A to D | 131 / 1,591; 221 | 239 / 1,915; 520 | |
| A to D, with room for 512 | | 199 / 1,701; 350 | |

B was not run without A, nor E, below, without the oracle's move to quiet machines.

**A. One ticket, before the locks.** The agent waited with its row locked: for the ticket of a tap on its own wallet, for a reader's marks, and during a cut for a fresh ticket that it did not need.
It now works out what its stamp will need, and waits for that once with no lock. The stamp looks again under the locks, so that wait is only for speed.
A run without events takes a ticketed stamp if it can without waiting, and then leaves no marks.

The prototype had every such run wait for a ticket. That would have made hot rows that publish nothing depend on the oracle. So only a partition whose hot rows have published in the last second does it, and a reader that has no ticket after about 100 ms goes on and leaves marks.

**B. Room in a ticket.** Each ticketed commit moves its shard's clock on to a span of its partition, and packets spread that clock. A ticket had room for 32 such steps.
When the oracle or a relay was late, the steps ran out for everybody. After three rounds a commit asks the oracle for a stamp of its own, with its locks held.

| A second, of about 49,000 ticketed commits; seed 1 | Before | A | A and B |
|---|--:|--:|--:|
| `clock_passed_ticket` | 19,934 | 21,989 | 1 |
| `tickets_outdated`, which ask for a stamp | 962 | 1,276 | 1 |
| An agent's run waits for a ticket under its locks | | 563 | 14 |
| A typical payment's wait for its ticket, ms | 26 | 32 | 7 |

The cost is that the oracle answers less often, since it opens generations no faster than they pass: every 0.86 ms at 768 partitions, and every 3.7 ms at 3,200, where it was 1.2.
With 16 generations a ticket, or 4.6 ms, the mean wait on these noisy machines did not change (15.4 against 15.8). On a quiet network it would. Up to 256 partitions nothing changes, which is why the number is 126.
A packet can tell of only 16 generations, so the room shrinks again above 4,096 partitions, and is back at 32 with 16,000. Neither 200 nor 1,000 nodes were simulated for this.

**C and D** are in [a patch](patches/ordered-loans.patch). Together they cut the aborts for deadlock from about 250 a second to 50 or 110, but their p99 is within the noise.
In the test of convoys, the p99.9 was 1.8 s without either, 2.7 s with C, 2.5 s with D and 1.7 s with both, against a limit of 2.5. With both, one seed had 3 of 64 victims fall back to locks, where the test allows 2%.

**E. The agent on the quickest machines.** Among equally hot rows, the partition whose machines rank best is the agent. Loans must be taken in the same order.

| Whose ranking counts | |
|---|---|
| The coordinator's | Two coordinators disagree for as long as their versions or routes do. Not built |
| **Each partition's own, sent with its heat** | A partition has one place at a time. Only attempts that are under way at a change can disagree |

The place goes in four spare bits of the heat, which are zero on even machines, so no message changes. A row also remembers its partners, and one that has turned slow would never be met as the best again to say so.
Forgetting all partners at each new ranking would unsettle every household. So a node corrects a partner's place only when its own view of that partition changes.

## Where that leaves it

With A, B and E, machines ranked for 12 s beforehand, and the oracle on quiet ones. No payment failed. The target is a p99 of 1,700.

| Seed | Cross-shard p50 / p99 | Ordinary payments' p99 | Households' p50 / p99 | Of the slowest 1%, ordinary |
|---|--:|--:|--:|--:|
| 1 | 119 / 1,029 | 856 | 156 / 2,261 | 74% |
| 3 | 161 / 1,689 | 1,374 | 245 / 4,225 | 61% |
| 11, new | 265 / **2,301** | 1,747 | 451 / 10,535 | 46% |
| 12, new | 208 / **2,373** | 1,894 | 352 / 5,148 | 64% |
| 13, new | 173 / 1,624 | 1,422 | 246 / 4,124 | 69% |
| 11, `--wander 10` | 184 / **1,766** | 1,503 | 350 / 5,829 | 47% |
| 12, the same | 138 / 1,511 | 1,317 | 187 / 3,455 | 80% |
| 13, the same | 155 / 1,688 | 1,370 | 271 / 3,773 | 59% |

Two things stand in the way.

- **The loss of the zone.** In seeds 11 and 12, payments that touch no busy row miss the target by themselves. The slowest of them spend 3.1 s of about 4 being sent again, which is two of their clients' timeouts.
  The busiest machines' tunnels are at 93% to 95%, so the backlog takes four seconds to clear.
- **A household's trips.** Its payment spends 175 to 190 ms with its agent, in about six round trips. A wallet's turns then run out when its machines are slow. In seed 11, three quarters of one household's transactions took over a second, and 1,400 requests a second were refused.

## Wrong guesses

- **"The agent waits for tickets that it does not need."** True, but A alone gained nothing. Its waits were for stamps that had run out, which no wait beforehand can prevent. The counter had shown that in every run, and was taken for a symptom of the collapse until a healthy seed had 15,500 a second too.
- **"One trip fewer will show."** D saves a round trip in half of a household's transfers. On one seed it did not.

## Checks

- The tickets' model has runs that take a ticket only if it is at hand, and a counterexample without that rule.
- The race `ReaderAtLastAgent` catches the mutant `ticket-at-hand-race` on its first seed. Directed tests catch `ticket-at-hand` and `ticket-after-wait`, which 300 seeds of races did not.
- 1,150 seeds passed: the feed, races, last agents, groups, cuts, shards and archives. They had 22,000 ticketed runs without events. Their clusters are too small to be ranked, so E has only directed tests, in which each node has a ranking of its own.
- The checker passed with a feed, kills and pauses, over 16,000 commits by a last agent. Two other runs with faults were replayed on PostgreSQL in the feed's order, and all 5,877 commits fitted. Only 574 of those were a last agent's.
