# The connection

## Layers

Eleven files added methods to one `Connection`, with 19 fields. Any of them could call any other, and the code that sent a script to the cluster held the client's socket.
So the scale simulator, which has no sockets, keeps a copy of that logic.

| Layer | Owns |
|---|---|
| `connection` | Skipping after an error, the settings last reported, the state of replication |
| `command/` | Nothing: one file of functions for each message or kind of statement |
| `pipeline` | A session, its link and its batch |
| `batch`, `dispatch/`, `answers` | The queue. The other two are views of a session: one with only a `Peer` that can hang up, one with the link |
| `session/` | Settings, statements, portals, cursors and the transaction. It never waits |

- Commands are functions, not types. What they would own (statements, portals, cursors) is all rolled back by one savepoint, so it stays in `Session`.
- Three of a transaction's seven flags became `CommitState`. `has_statements` and `has_run` look like stages of one thing, but are not: a refusal's step and a procedure's later transaction run with no statement queued.
- Six cells of `Backend` became `LocalRequest` and `LocalReply`. The others outlive a script, or are signals from other tasks.

Before the simulator can use `dispatch/`, that needs its time and randomness from the caller. `Watch`, admission and the pause between retries use tokio's timers, and `Session::context` reads the clock and `rand`.

## Its cost

Callgrind gave the connection 40,000 of a tap's 139,000 instructions. The largest item was `memcpy` of futures: each message built and moved the state of the longest path through `handle`, which held a script and several replies.

| Change, each on top of the last | A tap's instructions | Gain | Allocations |
|---|--:|--:|--:|
| Before | 139,400 | | 55.6 |
| Handlers run at once, and box the rest only if they must wait (`Started`) | 128,000 | 11,400 | 55.5 |
| The script and reply stay in place; a result has a cursor's state only if it needs it | 125,300 | 2,700 | 55.5 |
| Bind is read in place; an input buffer that has held at most 256 bytes is kept | 124,400 | 900 | 53.5 |
| Rows' admission queues are reused | 124,300 | 100 | 52.5 |
| Routing borrows parameters; tags skip `fmt` | 123,400 | 900 | 51.5 |

A point read went from 77,600 to 61,600. Each figure is one run of `shardline-bill`, built with the release profile but incrementally and without LTO. **Such a build inlines less and copies more than the shipped one,
so expect a smaller gain there. No time was measured.** The costs: an idle connection keeps a few hundred bytes more, and a `COPY TO` or a portal's later fetch has an allocation or two more.

There is no second path. `Pipeline::after_batch_if` takes the rest of a handler as a closure, and calls it either now or after the batch has run.

### Waiting only for the answer

A second round took the connection from 24,000 instructions to 19,700, in the same kind of build. Its budget is 8,000.

| Change | Gain |
|---|--:|
| Writing rows, receiving and sending are plain calls. Only a block's step or commit, and a wait for admission, are futures, and boxed | about 2,200 |
| Encoding a one-byte number calls no `memcpy` | 720 |
| A row has an admission queue only from its fourth user | 450 |
| The clocks are read once each time that the connection wakes | about 150 |
| None: the count's nodes now compare clocks, as real ones do | 780 |

The second and third were read off the profile, and the first and fourth are what remains.

## What is left

No item is above a tenth. Reading the reply takes 1,700, the gateway's request 2,200, encoding the job 1,500, tokio and the two fibers 3,000, Bind 1,800, cutting and decoding three messages 1,700, and routing 900.

A separate path for Bind, Execute and Sync together, with no portal, script or decoded reply, was estimated at 7,300. It was not built: statistics, the audit log and every later rule would have to be written in both.
[A later round](the-cost-of-a-statement.md) took about a third off.

## Logins

Handshakes are on their own thread, and the node lets logins start only so fast: 2,000 a second with TLS. The others wait in the lobby, where addresses take turns. With a debug build on a crowded host, 5,000 at once
caused no failover and no failed payment. On a quiet host they [still cost far too much](bugs/a-storm-of-logins-stalled-payments.md), until that was fixed.
