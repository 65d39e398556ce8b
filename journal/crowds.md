# What a crowd costs

**The problem.** Three nodes at 2 to 10 times their capacity served 54% to 76% of it, and some crowds far less. The target is 85%, with any cost of transaction and any place of the crowd.
[The earlier rules](admission.md) each covered one kind of cost, in one place.

## The result

Three nodes of one core, on a quiet machine of 32 cores that ran five such clusters at once. The logs were in memory. Clients resend at once, and hang up after 1.5 s. Each cell has three runs, in turn with the other build.
A share is of what 24 or 192 clients get done. Those capacities moved by up to a fifth within a run, so a single share is rough. The books were right after every run.

| The crowd | Clients | Release 0.6, % | Now, % |
|---|--:|---|---|
| Ten payments in a transaction, at twice the capacity | 9,000 | 54, 57, 59 | **80, 78, 73** |
| The same, at ten times | 9,000 | 60, 67, 63 | 102, **75**, 91 |
| An update by key | 9,000 | 82, 77, 106 | **78**, 90, **84** |
| It computes for 0.3 ms | 9,000 | 24, 23, 25 | 99, 92, 109 |
| For 2 ms | 9,000 | 62, 71, 55 | 86, 90, 92 |
| For 16 ms | 9,000 | 61, 72, 69 | 91, 88, 91 |
| A block's second statement computes for 0.3 ms | 3,000 | 90, 87, 100 | 91, 93, 99 |
| For 4 ms | 3,000 | 37, 30, 30 | 88, 87, **84** |
| 4 ms beside an advisory lock | 3,000 | 32, 28, 34 | 89, **80**, **82** |
| 0.8 ms in another partition | 3,000 | 116, 117, 92 | 101, **83**, 103 |
| At its first row | 3,000 | 85, 79, 91 | 86, 98, 87 |
| At two of four busy rows, after a quiet one | 3,000 | 3, 6, 3 | **0, 2, 1** |
| A block's second statement, at one of four rows | 3,000 | 0, 0, 0 | **0, 0, 9** |

Kestrel was not slowed, though the builds differ in other changes too. At 25,000 a second its cross-shard p99 was 7.6, 5.9 and 6.8 ms before, and 6.3, 7.5 and 8.1 after.
Flat out, 256 clients had 44, 45 and 49 thousand a second before, and 52 in each run after. 3,000 had 42, 47 and 55, and then 62, 51 and 46. Nothing was retried.

In the simulator's noisy cluster of 48 nodes, through a zone's loss, no gateway refused anything and no payment failed. The cross-shard p99 was 1,587 ms for seed 1, against 1,694 before.
For seed 3 it was **2,662 ms**, against 1,707 and 2,084 in two builds without these rules. All three also differ in how they rank machines, and the cause was not traced.

## Refusals have a share of the thread

A refusal at the gateway costs about 30 µs, mostly in the kernel. 9,000 clients that waited 0.25 s made 29,000 a second. Waiting the whole second cures that, but then those who are served have waited as long, and a surge's retries take 4 s to end.
So the verdict comes early and the answer late: one each 0.45 ms, and none later than the longest wait. With 64 slots, a spacing of 0.3 ms served 95% and recovered in 3 s; 0.15 ms served 88% and took 2 s (one run each).
Hence the quicker spacing while the crowd shrinks. A first version compared the crowd with a decaying peak, which fell as fast as the crowd did.

A refusal further on costs 3 to 20 times as much, and holding it back for a second is not enough. So that connection's next try is paced at the gateway, where it is cheap to refuse.
**It may be another, innocent transaction,** if a pool does not resend. That needs over 330 such refusals a second on one core, or 70 beside costly statements. Matching the text would spare it, but not from clients that resend with a new id.

## How many run at once

One run each, at three times the capacity, with refusals already paced:

| Most slots | 256 | 128 | 64 | 40 |
|---|--:|--:|--:|--:|
| Served, % | 74 | 76 | 81 | 82 |
| CPU for each success, µs | 898 | 821 | 782 | 737 |

The target latency grows with the partners' delay, which the admitted work itself causes, so the slots ran up to their cap.

| Option | Against |
|---|---|
| 64 slots | A gateway of 200 slow machines needs over 200 |
| Climb towards the most completions | Gateways share the bottleneck. One that runs fewer loses its share to the others, so all would climb. Reasoned only |
| The thread's idle time | A thread that batches looks busy long before it is full. Reasoned only |
| **The least lateness of the ticks in 0.1 s** | Chosen. It was 5.5 to 6.7 ms with 200 slots, and under 1 ms with 64, or with 256 single payments |

While that is over 1 ms and the shard is refusing, the target latency's part of the slots is halved. Slots for the network's delay stay. Its gain by itself was not measured on real nodes.
A first version subtracted a number of slots at each tick. Transactions that ended together earned them all back before the next.

## One rule for every cost

A job that paused once or twice waited in the queue of slices, where neither timers nor the turns for long jobs saw it. Now its first three slices follow in the next turns, so it makes timers late as cheap work does.
Sending it to the queue at its first pause was not built: it wastes a slice of each, and ordinary batches pause too.

Work that cannot start again waits in place, in a second queue. It holds locks, so 64 may run until that queue refuses, and a smaller crowd is treated as before.
That can refuse a block halfway, which the manual had ruled out. The only other way is to hold back all new blocks, since a first statement does not show what follows.

## Later rows

Beyond 32, the waiters for an exclusive lock wait for the row's turn in place, and a probe that reaches one lets it in. That needs no message and no abort. In 5 s, 3,000 blocks sent 14,000 probes.

## Later rows that are hot

One-shot transactions speculate at such rows, prepare, and then wait for loans and last agents. None of those waits took a turn, so the figures above for "two of four busy rows" are from before this rule.

| Option | Verdict |
|---|---|
| The row's turns, before a loan | Those allow about 160 ms. A hot row on 200 slow machines takes longer with no crowd at all. And a payment with two such rows would hold one turn while it waited for the other. Reasoned only |
| **Turns for each agent at each coordinator, which follow lost deadlocks** | Chosen. A row that wastes no work has no limit, however slow it is. A waiter holds nothing, at the price of one wasted first run |

Commits a second in the scale simulator, one run each, with clients that do not resend:

    scale run --nodes 3 -w crates/scale-simulator/tests/busy-ledger --clients 1000 --rate 4000 --no-backlog --tries 1 \
      --seconds 8 --warmup 4 --timeout-ms 30000 --median-steal 0 --max-steal 0 --tunnel-us 5

| Turns that a success adds; the fewest | Commits | Probes | p50 of those served |
|---|--:|--:|--:|
| 33 clients, with no turns | 189 | 3,400 | 0.2 s |
| 3,000, with no turns | 139, and falling | 153,000 | |
| 1; 4 (clients resend) | 208 | 109,000 | 6 s |
| A third; 4 | 258 | 5,700 | 0.5 s |
| **A quarter; 4** | 226 | 2,500 | 0.35 s |
| A quarter; 8 | 247 | 3,700 | 0.4 s |
| A tenth; 4 | 169 | 1,900 | 0.35 s |

On 12 nodes the crowd got 288 done, against 221 for 36 clients. With 20 busy rows it got **441**, against 620 for 60 clients.

**A wrong guess:** that turns could be capped at 32 above those in use. Groups end together, so a healthy row without serial ids lost its turns with each, and its p50 went from 36 to 133 ms. Unused turns now only stop growing, and a second with no deadlock or queue ends the limit.

The rate is low with any number of clients, since most groups here commit one member. That is not mended.

## What is missed

  The next thing to try is the same turn before `Txn::lend`, and in the counters' turns.
- **Impatient blocks at a second row.** A begun block is refused only once 32 have left the queue. Here the wait is about 1.2 s, and a statement may run on for a second after its client has hung up. So presumably nobody leaves the queue, and all are late.
  On a slower host refusals began, and 62% was served. Refusing without that evidence should meet the target, but would abort patient blocks at a lock.
- **Ten payments in a transaction, and advisory locks.** 9,000 clients must each be answered once a second, which is 9,000 refusals and about an eighth of the CPU. Only a longer `--max-queue-wait`, or clients that back off, can lower that.
