# A check of logins, policies, the audit log and the size limit

By someone who wrote none of them. A dev build of fb3fd893, on three nodes of one machine at a load of 150 to 300. Each probe was run once, with `psql`, `openssl`, `curl` or a raw socket.

**Nothing got past a rule or a policy, and no outcome of an event was wrong. A restart ended a lockout, which is fixed. Another database is a way around the size limit, which its page now says.**

| What was tried | Result |
|---|---|
| Names with quotes, spaces or another case; roles named `all` and `+staff`; `user`, `role` and `session_authorization` among the startup options | Each went by its own rule. |
| `+role` through a `NOINHERIT` member, then a revoke | Refused at once, on all three nodes. |
| `--insecure` and loopback beside a file of rules, on an IPv4-mapped address | The file decided. Clients counted as IPv4. |
| Replication connections; a cancel request | They go by the database's rule, and `replication` matches nothing. The cancel worked. |
| Certificates: another case, two common names, one signed by a client's own, the nodes' own, and a client's with the nodes' name on the peer port | All refused. |
| PROXY headers: from a stranger, missing, twice, `UNKNOWN`, IPv4-mapped | None gave a false address. |
| 370 reloads in 35 s, of a good file and of a bad one that began with `trust` | A rejected role got in none of 356 times. |
| 23 ways to save the rules, and 10 to save `tokens.txt` | 19 and 8 read alike. The others are refused and keep the old file: CR alone as the line's end, a no-break space, colour codes and empty rules. An empty `tokens.txt` withdraws all named tokens. |
| An ordinary role, a database's owner and a role with `CREATEROLE`, against lockouts, priorities, limits and `BYPASSRLS` | All `42501`. `RESET ALL` keeps them. |
| 38 statements against a policy, on a distributed table and on a reference table: leaking functions, casts, `COPY`, `MERGE`, cursors, views, the statistics; and `pg_dump` | No hidden value was shown, and no hidden row changed. |
| 31 ways to grow a full database: long numbers, upserts, indexes, rewrites, defaults, reference tables | Two grew it, within the allowance for short values: a row that changes its key (50 kB), and rows that enter a partial index (367 kB). |
| The same tenant, in the database `shardline` | **It made a temporary table of 10 MB.** PostgreSQL's defaults allow that, so they stay. |
| Savepoints, chains, procedures that commit, deferred keys, timeouts, hang-ups and `COPY`, in the audit log | Each event's outcome agreed with the table. `EXPLAIN` counts as a use, and a procedure's `ROLLBACK` has a line that says `committed`. Both are now documented. |
| Six writers for 35 s, through three kills and three pauses | 4,539 transactions were logged as committed, and all had their rows. One was logged as rolled back and four stayed unknown, and those had none. No row lacked an event. |
| Names with line ends, escapes and JSON | No line was forged. |
| A cluster of 0.5 with its own `shardline certs`, rolled node by node and finalized | It stayed whole. |
| A standby, then its promotion | It takes no SQL before. Afterwards it has the policy and the limit. |

Not tried: an outcome of `08007`, revocation lists and direct TLS beyond their tests, a feed's stream under a policy beyond its test, and the example service, which was only read.

The manual of 0.5 has no outside authority, and none was tried. A node of 0.5 already demanded the nodes' name of those that it dialled, and all share one certificate. So only a cluster of one node can lack that name. It starts with an error message, and refuses a reload.

On 0.5 any role could store a setting with a dot in its name. So an owner's `shardline.max_size` or a role's own lockout takes effect after the upgrade. Either binds only the one who stored it.

## A lockout through restarts

Failures were counted only in the memory of the system partition's primary. In the new test, two wrong passwords, a restart of each node in turn and a third left the role open.

| Option | Why not |
|---|---|
| Rows in the system partition | A new stored format. |
| Tell all shards of each failure, and no more | A node that restarts gets its partitions back, with no counts. |
| A new primary asks the others | After a rolling restart, only those that had been primary would know. |

So the shard that took a wrong password tells all others, and a shard that starts asks its 16 neighbours in the ring of nodes.
It first asked eight at random, which linked nearly every pair of 48 nodes, and a test caught that. A locked role sends nothing, so a role causes at most `failed_login_attempts` rounds in one lock time.
Neither step is awaited by a login, whose time would otherwise show that the role exists. So a node that missed a round, or leads before it has been answered, counts too few.

## The tests that were changed since 0.5

| Change | Verdict |
|---|---|
| 9968f987, `overload.rs` | As strict. It only waits until the node has stopped, and no assertion changed. |
| 1b1ff740, `feed.rs`, `applications/replication.rs` and `upgrade/unfinalized.rs` | The removed tests were of causes for a pause. `feed/permission.rs` and `upgrade/expiry.rs` now demand a pause after each such change of a table, a publication or a slot. **Three checks went with their rules.** A subscriber that starts beyond a row no longer pauses expiry, as the manual says. Nor does a start on a copy's slot that is gone, whose making has paused it already. And expiry no longer goes on unasked after a copy. |
| 4f377330, `feed.rs` | It dropped a case that 1b1ff740 had added, and that expected an unacknowledged row to expire. As strict as in 0.5. |
| cea3e810, `upgrade/unfinalized.rs` | The test was of 0.4's formats. Its check of a dropped table is in `access/snapshots.rs`. |
| e1820db0, `versions/unwitnessed.rs` | Both tests moved to `latecomers.rs`, with their assertions. |
| 7f916898, `cpu_steal.rs` | The thresholds moved to `net/health.rs`, and are tested there. The average is now checked exactly. |
| 3a96ce0f, `time_among_blocks` | **Weaker:** any later block may be evicted. That an earlier block and one which overlaps it are spared is checked in `tests/turns.rs`, but only below SQL. |
