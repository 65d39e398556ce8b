# Reading a hot row

**The problem.** Kestrel reads its settlement row ten times a second. Escrow lets any number of payments add
to the row at once, but a shared lock is compatible with none of them. So a read waited for every pending
payment, and every later payment waited for the read. Each read stopped the row for as long as the *slowest*
payment in the cluster took, and that grows with the cluster.

**How we knew.** On 46 machines at 50,600 tx/s, a read's median was 83 to 135 ms, so ten a second kept the row
blocked nearly always, and 800 to 2,300 payments a second gave way behind them. With the row's share of 200
machines, 17,600 fares a second, that cluster collapsed at once. It also broke a promise about faults: one dead
home left one claim pending for 0.7 s, a read queued behind it, and every fare queued behind the read.

## The options

| | What later payments pay | Why not |
|---|---|---|
| A longer grace, so that they wait and do not give way | The whole wait, without the aborts | The row still stops; built, and [removed](deadlocks.md#a-grace-that-follows-the-network) |
| Admit them, and hold only their votes | About 4 hops and a sync, instead of 6 and 2 | Still set by the slowest home, or a dead one |
| Shares of the row on several nodes | Nothing, until a read gathers the shares | Then it stops them all, for longer |
| Take the hot row's lock last, so that its order is the true order | 2 to 4 more hops, for every fare | The main job pays for the read |
| Timestamps on commits | Nothing | Wrong without a wait on clocks; see below |
| **Let them pass, and check afterwards that it was safe** | Nothing | |

Only the first and the last were built. The others were ruled out on paper.

## Two answers that were wrong

*"Let the read wait for the pending claims, and put all later ones after it."* A payment sends its prepares all at
once, so `a` can be prepared at the hot row while it still waits for a wallet elsewhere. A later payment `b` commits,
and `a` then gets the wallet that `b` wrote. The read shows `a` without `b`, and no order explains that.

*"Then carry a logical clock on votes and outcomes."* That follows chains of locks, but not chains of clients. `b` is
acknowledged, its client tells another, that one writes the wallet, and `a` reads it. No message of ours links them.

## What we do

Both failures need somebody to free one of `a`'s locks *after* `a` was sent to the hot row. That is rare, and can be
seen. Each partition notes when it last freed each key, and says so in its vote. Every packet carries its sender's
count of moments, so the home knows a moment that each participant had reached before the prepares left. If every lock was freed
before that, `a` might as well have had them all then, and the outcome says so. A read that meets any other commit
starts again, which holds nobody up, and after eight tries takes the lock, or [later if that would stop thousands](storms.md). No clock is
involved. The argument is in
`glimpse.rs`.

Payments gained no message, hop or record: eight bytes a packet, a moment in the vote and a bit in the outcome.

The notes are a table of 512 hashes a partition. On 200 machines a home has last heard from a given node about 50 ms
ago, in which time a partition frees about a dozen keys. So 2% of payments would look late by chance, and a read that
waits for 150 would nearly always be spoilt. Telling apart the last key of each note squares that chance. This is
arithmetic; on six local nodes flat out, 7 of 76 tries were spoilt.

**What failed.** In the simulator, jobs that wrongly say they will read only one row took a glimpse while they held
locks, and two of 6,400 seeds deadlocked for good: a glimpse is in no queue, so nothing made it give way. It is now
taken only by a transaction that holds nothing.

And on real machines, with 17,600 fares a second and over a thousand pending, 95% of tries were spoilt. The first version
used each node's clock, which stands still during a turn, so a payment that had just waited for its wallet seemed to have
got it too late. One payment in several hundred is enough. Moments are now counted, and a lock that was taken before the
prepares left is never held against a payment. Nor does a payment whose home is the hot row's own partition force a lock.
That last change brought a wrong answer, in 4 of 6,000 seeds aimed at glimpses: such a payment is decided right there, so
the read could add it in and answer before it was saved. A glimpse now waits for the log as of its end, not its start.

**Left as it was.** A read inside `BEGIN … COMMIT`, a statement that reads several rows, and a report over the whole
table still take the lock.
