# Costly statements

**The problem.** A node is one thread, and a future gives it up only at an `await`. Loops over rows had one.
The parser, the planner and the built-in functions had none, so each got a limit of its own
([client-connections.md](client-connections.md)). That could never be enough: `replace` on 60 MB held a node
for 1.0 s, nothing bounded the sum of many calls, and 0.6 s of silence is a failover.

## The choice

| Option | Why not, or why |
|---|---|
| More limits | They refuse what PostgreSQL answers, and cannot bound a sum |
| Make the evaluator and the planner `async` | Every recursive call would be boxed, on the payment path too |
| Run whole jobs on other threads | Jobs touch rows and locks, which have no mutexes. That is the point of one thread |
| Answer heartbeats from another thread | It saves the failover, but everybody still waits |
| **Poll each job and connection on a stack of its own, and set that aside** | Chosen: [`fiber`](../crates/fiber) |

Only the last was built. Code counts its work, in steps of about a byte, at a few places that all work goes
through: a token, a bound node, a visit of an expression, a call, a comparison, a hash, an encoding. Every 8,192
steps it reads the clock, and after 0.2 ms it gives way. What cannot count goes to one of two worker threads:
PostgreSQL's parser on a long text, compiling a regular expression, and a call with big arguments. A function
that makes much work of small arguments says so, and starts again there. It costs one line of `unsafe`.

## The measurements

`scripts/hostile` sends some sixty statements while a probe on each of three nodes times `SHOW`. These are single
runs on a quiet machine, on which fresh memory is slow to touch. None caused a failover.

| Statement | Took, s | The probes' longest wait, ms |
|---|---|---|
| `replace` on 60 MB | 0.4 | 7 |
| 200 hashes of megabytes in one expression; 5,000 middling calls | 1.9; 0.9 | 4; 1 |
| `LIKE` that starts over and over; `exp` and `ln` to 1,000 digits | 4.9; 1.5 | 4; 12 |
| `IN` with 490,000 keys; 100,000 rows of `VALUES` | 1.0; 0.6 | 63; 21 |
| 500,000 statements in a message; 100,000 lines of PL/pgSQL | 0.7; 0.6 | 18; 11 |
| 4 million groups; a result of 500 MB | 4.0; 1.1 | 28; 51 |
| Inserting 3 million rows; indexing them | 3.7; 3.6 | 160; 169 |
| 390,000 rows into a reference table | 1.0 | 234 |
| A parameter of 60 MB; a key of 60 MB | 0.7; 0.8 | 164; 321 |
| One row of results with 500 MB | 2.9; 1.2 in another run | 378; 109 |

The last four lines are what is left: many branches that wake in one turn, and single copies of something
huge. On a machine that was busy with other work, the 60 MB and 500 MB cases did cause failovers. Rows are
now [limited to 16 MiB](long-waits.md#a-huge-row), so the script stores smaller ones.

## What we had not expected

- **Freeing stalls too.** With the work itself in slices, `count(DISTINCT)` of 8 million rows still held a busy
  machine's node for 673 ms. Big collections are now dropped a few items at a time, and that fell to 57.
- **A big result stalled whoever carried it**, for 1.9 s at 500 MB on that machine, because a message is copied whole.
  A transaction whose rows pass 32 MiB is now given up, and run again as a block on its gateway.
- **Giving way multiplied work.** Each partition's job found a big plan missing from the cache while the first was
  still decoding it. Now they wait for that one.
- **A pause inside the making of a lazy static hung the node**, when the next task wanted it. No ordinary test met
  that. Pausing every 24 steps did at once, so a debug build now gives way at every reading of the clock.
- **Constant folding ran the heavy calls** at the gateway, where nothing can cancel them, and cached 60 MB results
  under short texts. It now leaves both alone.
