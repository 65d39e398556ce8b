# Blocks at busy rows

**The problem.** Blocks that lock a few busy rows in no fixed order ran at 45% to 70% of 0.5's rate, and no example showed it. [`busy-blocks`](../examples/busy-blocks/workload.toml) now does.
The loss since 0.5 was [a deadlock that a wait for a turn hid](bugs/a-turn-hides-a-blocks-deadlock.md). But 0.5 was slow too, and this entry is mostly about that.

Unless they say otherwise, figures are commits a second in the scale simulator, with the longest transaction in seconds. Each is one run, and runs that hardly differ vary by a tenth.
A statement takes 2.5 ms there, so waits are several times as long as on one machine.

    scale run --nodes 4 -w busy-blocks -D accounts=20000 --rate 8000 --no-backlog --seconds 10 --warmup 2 \
      --median-steal 0 --max-steal 0 --tunnel-us 5 --timeout-ms 30000 --clients 25 -D form=1

| Case | Clients | Variables |
|---|--:|---|
| Few | 100 | `form=1` |
| Many | 400 | `form=3` |
| Five | 100 | `form=1 busy=5` |
| Wide | 400 | `form=3 busy=100 most_rows=5` |
| Skewed | 160 | `form=1 busy=100 skewed=1` |
| Read | 160 | `form=2` |
| Shelves | 128 | `opposite-order`, with `shelves=50` |

## Where the time went

With a fifth of the blocks on busy rows, nearly all clients are queued at them, so the rate is five times that of the busy blocks. The machines wait: in Many's like, with `form=1`, their CPU was at 20%.
A block that meets nobody takes 23 ms, and holds each of its 2.5 rows for about 17. So by the rates:

| Few | Before | After |
|---|--:|--:|
| Busy blocks that commit, a second | 65 | 160 |
| The 20 rows' time that such work needs | 14% | 34% |
| Deadlocks for each such commit, about | 0.5 | 0.04 |
| Probes for each | 48 | 7 |

Before, a row was never free, since one that came free went to a block that was just beginning. The other 86% went to holders that waited for each other, or that were about to be victims.
Without knowing each block's rows beforehand, the limit is that of the best number of blocks at once. A throwaway model put that at 2.5 times the old rate here, 1.35 times in Five, 7 in Wide and 1.9 in Skewed.

## Options

[A patch](patches/busy-block-trials.patch) has the rules with a switch for each, in a later form than the first nine rows here.

| | Few | Many | Five | Wide | Skewed | Read | Shelves |
|---|---|---|---|---|---|---|---|
| 0.6 | 323, 2.1 | 504, 4.5 | 256, 2.3 | 246, 10.4 | 314, 3.9 | 265, 4.1 | 1,418, 0.8 |
| No turns for blocks, as in 0.5 | 324, 2.1 | 523, 4.6 | 241, 2.1 | 239, 10.7 | 336, 3.3 | 304, 3.9 | 1,429, 0.7 |
| 1. Holders of a busy row have a head start, and newcomers seldom probe | 463, 1.8 | 792, 3.7 | 352, 1.9 | 300, 10.2 | 368, 4.2 | 375, 3.1 | 1,382, 0.9 |
| 1, and 2. A victim's rows rest | 534, 1.9 | 949, 3.2 | 354, 2.3 | 369, 8.3 | 342, 3.5 | 536, 2.8 | 1,407, 0.7 |
| 1, and 3. Newcomers wait until they are nearly as old as the holders | 767, 1.2 | 1,050, 2.5 | 363, 1.8 | 555, 6.4 | 400, 3.2 | 699, 1.8 | 1,360, 0.6 |
| All three | 804, 1.1 | 1,061, 2.8 | 314, 1.9 | 797, 4.6 | 439, 2.8 | 764, 1.8 | 1,320, 0.5 |
| All three, with a head start of 2 s | 740, 1.4 | 1,180, 2.3 | 328, 1.8 | 931, 5.5 | 405, 3.7 | 699, 1.9 | 1,291, 0.7 |
| All three, with 97% of the age less 20 ms | 721, 1.1 | 1,174, 2.5 | 302, 1.9 | 759, 4.7 | 404, 3.1 | 773, 1.6 | 1,000, 0.5 |
| All three, and a rest holds up even a newcomer that is far older than the holders | 720, 1.2 | 1,098, 3.2 | 332, 1.9 | 815, 4.1 | 428, 3.5 | 676, 1.9 | 1,252, 0.7 |
| **As built,** with the two guards below | 798, 1.1 | 1,109, 2.8 | 325, 1.7 | 505, 5.9 | 340, 3.4 | 748, 1.9 | 1,423, 0.7 |

Rule 3 is a controller that needs no centre. A holder's age is its wait for its first row, and then for other holders. Newcomers wait nine tenths of that, so their delay grows until the second part is a tenth of the whole.
It has two ways to go wrong, and a guard for each.

- **Clients that think** make old holders without a crowd, and a delay then only wastes them. That cost Shelves 7%. So a block says how long it has been idle, and 25 times that comes off its age.
- **After a stall** all are old, and the delay would shrink by only a tenth in each generation. So it lapses once no holder has come for 0.5 s. That costs Wide, whose rows are visited seldom at this slow pace: it did 448 with 0.32 s, and 879 with 1 s.

A queue of under three keeps its order of age, so that small stories end as they did.

**A first statement that locks several rows** queues for all at once. In order of age those queues agree, and a head start in each of them made deadlocks. It has one only for its last row.

| `form=4` | 20 rows | 6 rows | Skewed |
|---|---|---|---|
| 0.6 | 205, 5.9 | 361, 1.4 | 538, 2.1 |
| No turns | 724, 1.6 | 432, 1.3 | 533, 2.3 |
| No turns, and a head start for each row | 792, 1.7 | 450, 1.3 | 441, 3.0 |
| **As built** | 836, 1.5 | 437, 1.3 | 554, 2.7 |

## On real nodes

Three nodes of two cores and their load had eight cores of a 32-core VM, beside three such clusters on the same disk. Plain release builds ran three times each, for 3 s after 2 s of warm-up.
"Before" is 892cd5f3. "After" has this work on 62610bf0, without [the later turns at locks](crowds.md). The books were right each time.

    shardline bench 127.0.0.1:5433-5435 -w busy-blocks --clients 400 -D form=4

| Commits a second; 400 clients unless given | 0.5 | Before | After | p99.9 in s: 0.5, after |
|---|---|---|---|---|
| `form=4` | 1,709; 1,641; 1,458 | 76; 1,469; 1,384 | 1,866; 1,807; 1,490 | 1.2, 1.1 to 1.3 |
| `form=4 busy=100 skewed=1` | 1,019; 984; 812 | 255; 71; 258 | 1,183; 1,006; 1,154 | 1.8 to 2.1, 2.0 to 2.2 |
| `form=1` | 677; 696; 706 | 706; 549; 590 | 1,515; 1,213; 1,607 | 2.3 to 2.4, 1.3 to 1.7 |
| `form=1 busy=100 skewed=1` | 726; 632; 726 | 684; 714; 685 | 780; 730; 810 | 2.7 to 2.8, 2.6 to 2.9 |
| `form=3 busy=100 most_rows=5` | 545; 594; 769 | 609; 466; 555 | 2,589; 2,192; 2,497 | 2.8 to 3.3, 1.2 to 1.4 |
| `form=2`, 600 | 733; 736; 692 | 520; 542; 552 | 1,428; 1,513; 1,488 | 2.9 to 3.1, 2.3 to 2.4 |
| `inserts=2 most_rows=4`, 200 | 342; 174; 298 | 173; 194; 90 | 1,213; 1,170; 1,192 | 3.7 to 7.9, 1.0 to 1.2 |
| `form=2 busy_blocks=100`, 200 | 0; 0; 1 | 5; 0; 1 | 563; 596; 605 | 32, 0.6 to 0.7 |
| TPC-C, 4 warehouses, 64 | | 1,471; 1,565; 1,489 | 1,389; 1,556; 1,442 | |
| `wallet`, 256 | | 4,720; 4,348; 5,228 | 4,749; 4,263; 5,029 | |
| `opposite-order`, 512 | | 4,483; 3,929; 4,276 | 4,323; 3,878; 4,830 | |
| `transfers`, 512 | | 9,981; 9,843; 11,142 | 10,821; 8,744; 9,497 | |
| `fare-caps`, 512 | | 19,438; 16,084; 18,427 | 17,876; 17,552; 18,149 | |
| `kestrel-statements`, 512 | | 15,286; 15,666; 15,625 | **12,730; 12,693; 12,676** | |

**The 18% that `kestrel-statements` lost did not repeat.** Each build always had the same CPUs in those runs. With the CPUs swapped, 14 pairs on a crowded host differed by 1%, give or take 3, and took equal CPU time. 892cd5f3 differed from itself by over a quarter.
That is not settled on a quiet machine. In the scale simulator, below capacity, it rests no row and has the same latency and packets with these rules as without.

**Waits of over 1 s remain.** Clients that never pause all end up at the busy rows, so their mean wait there is their number over the busy blocks' rate: 400 over 300 a second is 1.3 s. The p99.9 is now close to that where the rows are equally busy.
With skew, the busiest row is held nearly all the time, and only a shorter commit would help. `opposite-order` has no crowds, and gains only in probes, of which it sends a third as many.

## Not built

The figures are the model's, as a multiple of the old rate.

| Idea | |
|---|---|
| Abort a holder that is waited for while it waits | 3.6 in Few and 13 in Wide, the best of all. But it aborts blocks that are in no cycle, and programs for PostgreSQL do not retry |
| One limit on the blocks under way | 2.5 and 7 at its best. It needs a centre, and one for each set of rows: with a limit of 8, Shelves ran at a twentieth |
| The victim is the one with the fewest locks | Nothing, beside a head start |
| A rest that grows with each deadlock, and shrinks with each commit | Up to 3 in Wide, but a p99.9 of over 5 s |

**Wrong guesses.** [An earlier model](what-a-block-costs.md) found nothing in serving holders first, since `opposite-order` has no crowds. And we first looked for the loss in blocks that lock one row in each statement, where the turns cost little.
