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
