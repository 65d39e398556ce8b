# Fewer ways of waiting

**The problem.** The two protocol crates had 24 mechanisms for latency and liveness, with 117 named durations, and they patched one another. A jump of the RTT to 50 ms
collapsed contended rows, and 200 machines did not hold. There are now 28 durations. Nearly all are in two tables, `timeouts.rs` in each crate, and follow from the RTT or from the promised second.

## What went by redesign

| Gone | Replaced by |
|---|---|
| Grace, crossings, courtesy, parking, long runners | [One deadlock rule](deadlock-detection.md) |
| Crowds, shared commits | [Last-agent commit](last-agent.md) |
| Validated reads, with their persistence and rests; locking everywhere to read | [Cuts](snapshot-cuts.md) |
| The paced backlog after a failover | Flow control, below |

## What went by experiment

We put a switch on each remaining mechanism, and ran 2,400 seeds and both network scenarios without it. No limit of any test was changed.

| Without | Result | So |
|---|---|---|
| The retry queue, refusing a first vote, restarting a blocked waiter, and two rules on polling | All pass. With packet loss the longest wait *fell*, from 1.8–2.2 s to 1.0–1.7 | Removed |
| Path probes | `SlowLink` fails (seeds 159, 392 and more) | Kept |
| Preempting a degraded gateway's locks | `LossyMachine with blocks` fails | Kept |
| The probe limiter, the allowance for a congested path, warnings of a stalled disk, doubting one's own network | The seeds pass | Kept. Each cured a failure on real machines that the seeds are too small to show |

**Not built: a numbered, acknowledged session with each peer.** Over TCP it would add only one thing, knowing that a message was lost without asking. But answers are also lost when a primary
is deposed, so the polls would stay. They now share one policy, in `coordinator/poller.rs`, and ask only when the failure detector sees a reason or after a backoff. Likewise relaying and
aggregation share nothing but the word: one reroutes a link, the other batches for a receiver.

## Admission

Offered more than its thread could do, a hot row's node fell to 3 commits a second: new work queued in its sockets ahead of the outcomes that would have freed it.

A queue *at* that node comes too late, since the work has by then been read, and its transaction holds locks elsewhere. So each caller keeps a window, which it shrinks when replies show a standing queue, as
CoDel does. The overloaded node then serves its capacity, 7,500 a second in that test, and the excess is refused early.

Our first floor for the window was 1. A caller whose own path was slow saw every reply late and starved: the hot row's p99 on 200 simulated nodes was 1,063 ms. It is 16 now.

## A lossy machine

A node judges its own network. On real machines it took 3.9 s to notice 15% loss, because it went by its *best* path, and a burst of late pongs counted as one sample.
It now goes by the median path and needs two stalls, and says so in its pings as well as its pongs.
