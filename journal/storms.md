# Why 200 machines stormed

**The problem.** At 220,000 a second on 200 machines, the settlement row's node was taken for dead in three runs of four,
with no fault. Twice its successor was too, and the load never recovered.

**Our guess was packets**: that the machine could not take 199 peers' until its [funnel](funnels.md) had formed. That was
not what killed it. The clue was a broken sample in the results: the successor had not answered for its metrics within 2 s, over
loopback. So the node's *thread* was stuck. Two hundred processes on one machine, with only the fares at their full 17,600 a second,
then stormed in the same way (`scripts/size hot-row`), and we could profile it.

## The chain

1. A load that starts abruptly, or any hiccup, spoils the [glimpses](reading-a-hot-row.md), and a reader takes the lock.
2. Thousands of fares queue behind it, and give way after their 5 ms. **Each that left the queue tested all the others.**
   That was 71% of the thread, and one turn took 2.0 s. So the node really was silent.
3. Every payment in the cluster was now late, so every node pinged every other and asked around. That alone filled the machine,
   and kept it full: 1.5 million TCP segments a second, where the fares need 0.49.
4. Callers took detours through the row's backup, since its echo had happened to come before theirs. Hubs said that they could not get
   through, and callers left them. The successor began with none.
5. Attempts gave up after 300 ms and were sent again, behind their own first copies.

## What we changed

One rule is behind all of it: **being late must not make more work.** The waiter now leaves the queue without walking it, and:

| Change | |
|---|---|
| **A turn is bounded** (`tasks.rs`) | At most 256 new jobs begin in one. An overloaded node echoes, says that it is working, and has a queue instead of a failover. |
| **Looks are rationed** ([`curiosity.rs`](../crates/replication/src/net/probe_limiter.rs)) | A node begins to watch at most 40 others a second, the longest silent first. |
| **So are questions** | None to a node that owes an echo, and eight to a partition in a tenth of a second. Whoever is asked where a partition is remembers it, and tells when that changes. |
| **A detour needs a clear winner** | The third node's ping must have left in the later half of the time that one's own has been owed. A slow node keeps all equally waiting, so it gets none. |
| **Callers keep the funnel up** | They watch their own hub, leave it only if the direct way proves better by that same test, and take it along to the successor. |
| **A reader spares a crowded row** (`glimpse.rs`) | With over 500 additions pending it goes on glimpsing, for up to 2 s (8 in the runs below). One that locks shows the row to the others, and later ones wait until it has caught up. |

That replaced the skipped chases, their threshold of 100 nodes, and the swamped node's list of whom it had invited.

| Considered, and not built | |
|---|---|
| Answering pings on another thread | It would hide a stuck node, which is what they are there to find. |
| A window of packets on each link, in place of hubs | It needs no state to survive a failover. But it works only by keeping the hot node at its limit, with the backup in the same queue. |
| A longer silence before a takeover | Every real failure would pay for it. |

## Measured

Two hundred processes on one machine of 32 cores, only fares, 12 s a run. Each row has the changes of those above it.

| | Fault | Served of 17,600 | Takeovers | Relayed | Cross-shard p50 / p99, ms |
|---|---|---|---|---|---|
| Before | none | 15,427; 121 failed | 129 | 930,000 | 1,614 / 4,489 |
| Rationed looks, detours and funnels | none | 17,383 | 0 | 62 | 9.5 / 32 |
| | the row's node paused for 0.3 s | 11,105; 6,287 failed | 100 | 159,000 | 103 / 5,800 |
| The same without the reads | that pause | 17,457 | 0 | 2,081 | 7.5 / 602 |

That machine had too few cores for the rest, so we put the 200 nodes on 24 or 25 real ones. In the first row the settlement row's node
shared its machine with seven others; afterwards it and its backup each had their own.

| | Fault | Outcome |
|---|---|---|
| The lock queue mended, and a rest after each stop | none | **Collapsed** at once, with turns of up to 0.8 s and three takeovers in a row |
| Bounded turns and rationed questions | none | Held: 62 / 668 ms |
| | that node frozen for 3 s | One takeover, but the successor's readers locked the row, and there were 13,600 aborts a second |
| Readers go on glimpsing | frozen for 3 s | **Held**, none failed. A quarter second's p99 rose to 2.1 s, and was back at 80 ms after 2.3 s. It was 2.9 s as the node woke, we think for its own clients |
| | killed | **Held**, none failed. The worst quarter second's p99 was 358 ms |

The runs on 200 machines are in [scale.md](scale.md).

## What went wrong on the way

- **We took the first two rows for the cure**, and the lock queue for all that was left. Real machines showed that a node which is
  merely short of processor time still made long turns, with nothing quadratic in them.
- **We first asked seldom after any answer from a node that was talking.** Polls are also how a gateway learns of a move, and 21 of the first 875
  timed seeds waited too long. Now the first eight questions to a partition always go.
- Then those who went unasked never counted the silence, and a crowd behind a partition that could save nothing never got its error. A review found that.
- A swamped node that found all its hubs unfit at first named them anyway. One seed in 30,000 then sent everything over a slow link.
- **The ration did not replace the wait for slow echoes**, as we had thought. Among [a thousand nodes](a-thousand-processes.md) each waits for only one or two, and
  without it they jammed again. It is back, by the median echo and with no threshold.
- Bounding a turn means that a woken job may run a turn later. One place assumed otherwise. With limits of one and two jobs a turn, 7,000 seeds found no other.

## Limits

- When the row's node falls silent at this rate, some payments wait two seconds, against a promise of one. The successor has
  less than twice the capacity that the row needs, and 0.7 s of fares to make up.
- A read of the row can take seconds while glimpses are spoilt: its p50 in those last two runs was 1.3 and 0.5 s.
- A node's judgement of [its own pace](slow-machines.md) is untouched. It answers another question, which is whether a well node would do better.
