# Admission: gateways, rows and logins

**The problem.** Three real nodes at twice their capacity, in transactions of ten payments, served 9% of it. Each ran 3,000 at once and refused none, since a slot expired within 0.2 s whatever its transaction did.
Of 8,000 clients that reconnected together, a thousand got in and then none, since every turn went to the oldest socket, whose client had left. And a row's queue was at each gateway, so 200 gateways admitted 9,600 to one row.
[Six simulated scenarios](simulated-collapses.md) showed these.

## A gateway's slots

Slots must expire, or the waiters for one locked row, a dead partition or `pg_sleep` take them all. They must not expire under overload, or they limit nothing. So the gateway has to tell *blocked* from *busy*.

| Signal | Verdict, by reasoning unless it has figures |
|---|---|
| A fixed time, as before | 22% of the capacity at twice the load, and 10% at three times (simulated) |
| Expire only while nothing finishes | 83% to 93% in [a trial](simulated-collapses.md). But a few quick transactions then keep blocked ones in their slots |
| The latency of those that finish | A thousand clients of `pg_sleep(1)` look like overload |
| The gateway's own idle time | It misses the usual case, where one node of three is full and the others nearly |
| Word from whatever a transaction waits for | Exact, but every kind of wait would have to send it |
| **Queueing delay:** how late the shard's timer and its partners' pongs are | Blocked work causes none. Chosen |

A slot lasts for 32 times that delay, and for at most four times the mean latency of those that finish. The second bound is for a paused peer, whose pongs are late just when transactions pile up behind it.
The number of slots is 32 plus the completions in a window of 0.1 s, and at most 256. The window grows by five times the partners' delay, since a small payment loses that much in a congested network however few run.
Without that term a latency of 0.2 s would hold a gateway to 320 a second.

`thrice-capacity`, seed 0. The limit is 85%, and 98% at the first try 2 s after the surge. The window was fixed in these runs.

| Window, s | Wait once refusing, s | Early refusals a tick | Served | Well again |
|--:|--:|--:|--:|---|
| 0.25 | 0.33 | Any number | 81%; 85% before links had gaps | Yes |
| 0.10 | 0.33 | Any number | 84%, before gaps | Yes |
| 0.25 | 0.33 | 32 | 89% | No: 94% |
| 0.25 | 0.33 | 8 | 86% | No: 53% |
| 0.25 | 0.45 | 32 | 90% | No: 92% |
| 0.40 | 0.40 | 32 | 85%, just under | No: 86% |
| 0.15 | 0.33 | 48 | 92% | Yes |
| 0.15 | 0.25 | 64 | 89% | Yes |

**Refusals are work.** The first version passed in the simulator, and served 8% on real nodes at ten times their capacity. 9,000 clients that resend at once made 11,000 tries a second, and each was parsed before it was refused.
Two changes together made that 102%: a simple query waits before it is parsed, and a tick refuses only so many before the longest wait. Parsing fell from 9% of the thread's samples to 1%. Their separate gains were not measured.
A busy thread ticks less often, so the second paces itself. But slow refusals keep the retries alive after a surge: with 4 a tick, recovery took 4 to 6 s, with 32 it took 3, and with 64 or 128 it took 2.

With 64 a tick and the growing window, seed 4 of `thrice-capacity` missed the recovery, with 97%. With 96, seeds 0 to 4 of both surges pass: they serve 88% to 91% at twice the capacity, and 86% to 89% at three times.
`convoy` and `login-storm` passed on those five seeds with 64, and refused nobody on seed 0.

Three real nodes, debug builds, on a host with three times as many runnable threads as cores. Each row is one run. The capacity moved by up to half within a run, so the shares are rough.

| Offered, times the capacity | 2 | 3 | 10 |
|---|--:|--:|--:|
| Served in time, in 0.5 | 9% | 5% | 2% |
| With 64 a tick; well again after | 85%; 2 s | 90%; 2 s | 84%; 3 s |
| With 96, as now | 113%; 2 s | 91%; 2 s | **81%**; 2 s |

Run beside the old build at the same moment, 1,500 clients of Kestrel committed 96,000 in 5 s against 91,000. At 8,000 a second the p99 was 69 ms against 97. Both differences are within that host's noise.

**Priority.** A query that reads every partition and writes nothing waits behind all others, and has one slot in 32. `priority` in `postgres/src/dispatch/pass.rs` is the one place that decides it.
Expiry and rebuilds do not pass the gateway, and were left as they are. Expiry rests for at least as long as each transaction took, unless writers outrun it, when slowing it would fill the memory. A rebuild restores the second copy.

## Turns at a row's home

The [prototype](overload-trials.md) ran 16 requests for a row at once. That would hold a row that is only added to, or only read, to 16 a round trip. So a row earns a turn for each request that it has lately finished at the first attempt.
And it refused all who waited 0.7 s, also behind an idle transaction, where PostgreSQL waits. So a row at which nothing ends lets all in.

`convoy`, seed 0, **without gaps on the links**, in the last of eight seconds. The limit is 11,400 of 12,000.

| | Served |
|---|--:|
| The old gateway, no turns | 1,867 |
| The new gateway, no turns | 8,409 |
| 20 turns, and those earned in four commit times | 6,888 |
| 20 turns, and none earned | 9,470 |
| 8 turns, and none earned | 12,277 |

The counts include the four that a row may have before it has a queue. So turns alone cure this convoy only if they are few and fixed, which the hot row's fast paths cannot afford. **We kept the earned turns:** 12, and those of two commit times.
With gaps every variant served all, with a p99 near 90 ms. So they did at 26,000 a second, with or without turns. What turns add is a bound on a crowd at one row, from any number of gateways.

400 clients of one row whose commits go in groups had 7,300 and 6,800 a second with turns, and 7,400 and 7,700 without. Only 1.4% waited for a turn, about as many as there were clients at the start.
Where every commit held that row across the network, turns raised the rate from 550 and 640 to 840 and 850.

**Turns held up transactions that did not conflict.** Each call read one shared row, and then updated its own wallet. An idle block had locked one wallet, and its waiters took the shared row's turns.
Four callers of other wallets committed 63 times in 3 s, against 751 without turns. When the waiters had a `statement_timeout`, their ends looked like progress, and half of the other calls were refused.
Three rules cure it. A row that is only read takes no turn. Only a success shows that a row is not blocked. And those that run when it is found blocked stop counting, which covers a shared range too, as the planner cannot tell that one is only read.

A request waits after its slot's saved reply has been looked for, and before its first attempt. So a refusal or a cancel there is an ordinary answer without a record, and a failover only makes the gateway send it again.
A move waits for the queued requests that are older than it, as it does for those in a lock's queue.

## Logins

Eight a shard, newest first, with the same expiry as a transaction's slot but 0.25 s at most. An address's oldest has one turn in eight, which also clears away closed sockets.
A socket whose client has hung up is dropped, unless it holds a cancel request or a message after the startup packet: some drivers send those and close at once.
No login is refused for its wait. libpq does not retry, so a limit would fail a patient pool that gets in today.
`login-storm` needs the gaps too. Without them the clients' own packets fill every tunnel, and nothing commits.

## Costly transactions

**The problem.** In the rig's `overload`, 600 clients send payments of a few milliseconds each. Of 39,000, 80 were refused, and one success in a hundred took over 40 s.
Long jobs share their thread by slices of 0.1 ms, so timers and pongs stay on time, and the gateway took them for blocked. Each then held its wallet 200 times as long as it computed, and most waited for another's.

| Option | Against |
|---|---|
| Report the queue of slices as queueing delay | Gateways would then ration cheap payments too, and only partners hear of a node's delay |
| Run long jobs oldest first, where they are | They would wait with their locks |
| Have the planner estimate the cost | A loop's cost depends on its data |
| **Find out by running, and queue at the coordinator** | The first slices are wasted |

A whole transaction that is still computing after four slices, beside four others, is aborted and queued. After a few of those its statement goes to the queue at once, so a refusal costs no slice.
Only jobs that wait for a slice count, so a blocked one needs no lease. A job stops counting after 1,000 slices, or four long reports would shut the queue.

- **Patient clients.** An earlier attempt stopped because any useful limit would fail a batch that succeeds today. So a queue of up to 64 refuses nobody. If it stands, it is served from both ends.
- **A wrong guess:** that all waiters should be treated alike. The rig's own `CREATE FUNCTION` was then refused beside the crowd. Now only statements that are usual in the queue are refused early.
- A block's later statements, and pieces that run at a participant, cannot start again, so they are not bounded here.

### A block's first statement

**The problem.** Blocks were left out whole, on the ground that they cannot start again. But until its client has a result a block can, as it does after a deadlock. So its first step now takes the same turns, at its gateway's shard.
A session that holds an advisory lock takes none: it would wait with that lock, and a step that has released one cannot run again.

900 clients reconnect and resend a count of `generate_series` for 15 s, with 1.5 s of patience, on one core of a host with four times as many runnable threads as cores. Each figure is one run.
The old build was optimised and the new one a debug build, so their answers do not compare.

| Rows counted | Sent | Answered | Refused | Neither |
|--:|---|--:|--:|--:|
| 100,000 | In a block, before | 376 | 0 | 8,423 |
| | In a block, now | 524; 492 | 8,963; 10,473 | 12; 12 |
| | One-shot, now | 500; 510 | 11,857; 13,684 | 12; 10 |
| 1,000,000 | In a block, before | 26 | 0 | 7,946 |
| | In a block, now | **0** | 10,436 | 156 |
| | One-shot, now | **0** | 12,558 | 152 |
| | As a block's second statement, now | 11 | **0** | 7,845 |

Blocks now fare as one-shot transactions do. With a million rows neither was answered in time, presumably since the wait and a share of the thread with the others that run took that build over 1.5 s.

**Later statements are still not bounded.** Counting them in the crowd alone would be worse than leaving them out: five clients that never queue could then keep the queue shut.
A design that was not built charges a later step's slices to the kind of its block's first statement, so that the next such block waits before it has a lock.
It needs an answer for first statements that cheap and costly blocks share, such as `SELECT 1`, and for a turn that lapses while the client thinks.

## Blocks

A block names no row beforehand. Sending one would add routing and bytes to every block, so the row's partition gives the turn when a first statement would queue for an exclusive lock.
The turn ends with the grant. Were it kept to the commit, a hundred blocks that share a row and think for 0.5 s would be held to twelve. Blocks are refused only from a queue of over 128.

## Who gives way

A gateway whose oldest payment has waited 0.1 s tells its node. For the next second rebuilds that are not urgent have a quarter of their rate, and expiry rests as it does at the start of a sweep.
Expiry that is behind its writers does not slow down, since memory would fill. The gain of neither was measured.
`shardline.priority` is a setting that only superusers may change, so it needs no new field in the catalog.

## Saturated rows passed for blocked

[On 200 machines](where-the-time-goes.md) the households' transfers took 1.5 to 2.4 s, of which they waited for a turn only 60 ms. So the turns were letting everybody in.
The only way there is the rule for a blocked row: no success for 0.16 s. A wallet with 33 requests a second, whose transfers take 0.3 s and pause for cuts, often has such a gap. This is inferred from those phases, and was not traced on the machines.

A lost deadlock now counts as movement, since a row behind an idle transaction has none. A row may also go without a success for four times as long as its recent ones took, up to 3 s.
Successes that waited out a blockage are left out of that, or one idle transaction would cause refusals behind the next. And a row that is refusing has its waiters wait a quarter as long, as a gateway does.
The test of that showed a second leak: slow requests that end together each earned a whole turn, so 56 ran at once. One that took longer than the period now earns only its part.

Twelve simulated nodes had one saturated household, 60 ms more for a round trip, and 8,000 transactions a second. It is one seed, and the builds also differ by an hour's other changes.

| A second | Probes | Deadlock aborts | Clients' cancels | Refused at the row | Taps' p50, ms |
|---|--:|--:|--:|--:|--:|
| Before | 15,426 | 228 | 114 | 102 | 407 |
| After | 3,426 | 3 | 0 | 149 | 308 |

## With all of these

Each is one run of a debug build, on a host with four to six times as many runnable threads as cores.

- The rig's `overload` passes with seed 1. Of the crowd's 198,654 payments, 171,134 succeeded and 8,666 were refused. The rest timed out or hung up. Successes took 0.84 s at p99, and 4.1 s at most, with the faults.
- Three nodes at 2, 3 and 10 times their capacity served 107%, 85% and 98% of it, and were well again within 2 s. The build before served 96% at ten times on that host, so these rules did not raise the earlier 81%.
- `convoy` served 11,903 of 12,000 a second. The windows stay: nothing here replaces them among 1,000 nodes.

## Windows on three nodes

With the new turns and without the thresholds of 32 nodes, seed 0 of `thrice-capacity` served 83.7%, where 85% is the limit. Each row has seeds 0 to 5.

| | Served, % of the capacity | Mean |
|---|---|--:|
| As it was | 83.7 to 92.0 | 87.4 |
| Each of three former small-cluster rules put back | 84.6 to 90.8 | 87.7 to 87.8 |
| All callers may have 128 in flight to a partition | 85.8 to 89.9 | 87.6 |
| 256 | 86.0 to 90.2 | 88.5 |
| **512,** or 2,048 | **88.1 to 90.2** | **89.3** |

Putting back any one rule made seed 0 pass, but only by chance. The loss was in the windows: they turned back 2,000 finished jobs in a run that committed about 11,000. With 512 they turn back none, and from 32 nodes up nothing changes.
It was not run on real nodes.
