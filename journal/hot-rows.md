# Hot rows

**The problem.** An exclusive lock that is held through a prepare and a decision serves about one
transaction a round trip and two syncs: some 500 a second. Kestrel's settlement row needs 17,600.

Three designs, all in `cc3c7e8` (the switches were removed in `93c8f3e`). Sixteen nodes, flat out for 2 s,
two runs; tx/s, and in brackets the p99 in ms.

| | Kestrel | `moving-hot-row` | `swept-hot-row` |
|---|---|---|---|
| Exclusive locks | 1,585; 1,811 (3,834) | 1,254; 1,296 (909) | 403; 397 (1,090) |
| The same, moving the transaction to the row | 9,048; 9,139 (1,212) | 9,071; 6,812 (729) | 11,608; 11,399 (432) |
| **Escrow, and moving when it does not apply** | 92,228; 66,428 (34) | 38,712; 18,950 (30) | 38,369; 32,990 (16) |

Escrow wins by three to ten times, so it comes first. Moving is kept for updates that do not commute:

| tx/s | A gapless counter, returned to the client | The same, written on another shard |
|---|---|---|
| Exclusive locks | 563; 521 | 617; 537 |
| Moved | 31,075; 23,668 | 426; 344 |
| **Moved, with the grace of [deadlocks.md](deadlocks.md) renewed** | 29,078; 24,472 | 961; 894 |
| PostgreSQL with a standby, in another sitting | | 982 |

**How moving works.** Nothing is declared. A primary notices that transactions queue for a key. It turns
the next one away, naming itself as the better home, and the gateway sends it again. There, just before
the crowded key is locked, all other participants are told to prepare. If the transaction needs nothing
more from them it commits at once, and the lock is held for microseconds. If it does, they prepare again.

We first meant the planner to choose such a home, from a key that is constant in the SQL. That misses a
key that comes as a parameter. Deciding in the lock table needs no SQL at all, at the price of one wasted
attempt each time. A gateway that remembered the move would save it.

**What failed.** Allowing work after a prepare broke two things, one found by the simulator and one by
review. A prepared branch whose later work failed said "still working" for ever. And a long read could
unlock a branch whose prepare record still listed the locks.

**Sending work with the prepare** was compared in the same runs: 92,228 and 66,428 tx/s with it, 74,996
and 66,942 without. On loopback that is within the noise. [round-trips.md](round-trips.md) counts what it
saves on a real network: 4 trips instead of 6, or of 10.
