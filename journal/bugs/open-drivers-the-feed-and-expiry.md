# Open: what a test of drivers, the change feed and expiry found in 0.6

Found by a tester of clients and connectors, at 5cc6f0e2. The causes were read, and no fix has been tried. drivers-10 [is fixed](a-pools-reset-is-refused-after-a-commit.md).
Promises go by their numbers in [the list](../promise-list.md), and paths leave out `crates/`.

## drivers-3: a block that gave way never commits if it is retried through a pool
- **Class:** hang: a client that retries starves. **Promise:** 50, 252, 260, 94. transactions.md says to retry on the same connection, but the guide's and the example service's `transact` give the connection back first, as all pools do.
- **It takes** plain use, and no fault. A block reads a row that payments write, takes over 0.25 s, as for a call to a card processor, and then writes anything.
- **Seen:** with the example service's own `database.transact`, its pool of 16 and three other payers, 29 of 29 tries got `40001`, and it gave up after 20 s. With asyncpg's pool of **one** connection, 15 of 15 tries failed, in 2 of 2 runs, since its reset is the "next transaction". The case shows both ways in 3 of 3 runs. With nothing between the tries, the second commits. PostgreSQL commits the first.
- **Cause** (read): the right to keep locks travels only as `Session::inherited_age`, which `Transaction::open_block` (`postgres/src/session/transaction.rs`) gives to whatever block comes next on that connection. So another request gets it, and the retry, on any connection, gives way again. A deadlock's victim loses its age in the same way.
- **Fix:** learn it for the statements, on the node, as is done for "a write usually follows": a read whose block has failed with `WroteOnSnapshot` keeps its locks for a while, for that role. A script that touches no row must not use up the inherited age. In the guide and the example, hold one connection across the tries, and say that `FOR SHARE` avoids the problem.
- [Its case](../../tests/known-issues/cases/clients/a-retry-through-a-pool-never-commits.py).

## drivers-5: a subscriber stays on a node that is cut off, in silence, until its slot is lost
- **Class:** lost changes. **Promise:** 99, 96; the promises, "One machine is killed, paused or cut off".
- **It takes** one ordinary fault: the consumer's node is cut off from the other nodes, and the consumer still reaches it. A subscriber in the zone that is cut off is enough.
- **Seen:** the other two nodes went on committing. The subscriber named all three and had `wal_receiver_timeout = 5s`, but met no error and had 1 of 70,001 rows after 70 s. It stayed so in 7 of 7 runs. Its slot was `lost` in the 5 whose `--max-feed-bytes` was small enough for that time. If that node is killed instead, it gets every row.
- **Cause** (read): `Sender::tick` in `postgres/src/replication/sender.rs` sends a keepalive four times a second, whatever has become of the feed. `save_positions` swallows `40001` and `08007` without limit, and `FeedFetcher::fetch` takes every unavailable partition for one that "holds the feed up, and no more". So nothing tells a node that is alone from a cluster that is partly down.
- **Fix:** end the stream with `57P01` once its slot could not be confirmed for a few seconds. That is harmless in a true outage. The consumer gets away only if drivers-8 is fixed too, and the case needs both. drivers-5 to drivers-8 are one class: **a node that reaches no other member keeps its clients and takes new ones.**
- [Its case](../../tests/known-issues/cases/cut-off/a-subscriber-stays-on-a-cut-off-node-until-its-slot-is-lost.py).

## drivers-6: on a cut-off node a listener misses notifications silently, and a lock's former holder stays open
- **Class:** broken promise. **Promise:** 104, 92; clients.md, "A listener never misses a notification silently. Its connection is closed instead", and "If that node was only paused or cut off, its sessions that hold locks or listen are closed with `57P01`".
- **It takes** the same fault.
- **Seen:** 45 s and 75 s after a `NOTIFY` had committed, the listener had neither heard it nor been closed: 3 of 3 runs. Another session had held the advisory lock for that long, and the first holder's connection was open and answered an empty query, which is pgx's ping. So a job queue stops, and a leader that watches its connection goes on leading. The holder's writes are refused, as promised.
- **Cause** (read): `Sessions::keep` in `sql/src/session/lease.rs` closes those sessions only when a round *succeeds* in reading that the lease is gone. A round that fails is only noted, so they are closed when the cut heals.
- **Fix:** give the lease up, and close its sessions, once no round has succeeded for some seconds and no other member answers.
- [Its case](../../tests/known-issues/cases/cut-off/a-cut-off-node-keeps-its-listeners-and-lock-holders-open.py).

## drivers-7: a client or a pool on a cut-off node never leaves it
- **Class:** hang. **Promise:** 260, 30; transactions.md, "Retry on the same connection if it is still open".
- **It takes** the same fault.
- **Seen:** every try waited 10 s and got `40001`, "partition N is unavailable", on a connection that stayed open, while the other nodes served every row: 3 of 3 runs. asyncpg's pool, given all three nodes, made no payment in 68 s, and each of its calls took 34 s. The example clients for psycopg and pgx made none in 60 s, since the superuser still logs in at the first host. The sample HAProxy would not help: "A node that is not ready keeps its sessions".
- **Cause** (read): `refusal::unavailable` in `postgres/src/refusal.rs` is the same for a node that is alone as for a partition that is down. Its hint even advises `cluster forget` of the healthy nodes.
- **Fix:** a node that has heard from no other member for some seconds should close its sessions between transactions with `57P01`, as in a planned restart. Keep the superuser's way in. Have the examples take the next host at each try, and give them a `connect_timeout`.
- [Its case](../../tests/known-issues/cases/cut-off/a-pool-never-leaves-a-cut-off-node.py).

## drivers-8: a client that names three nodes cannot connect while the first is cut off
- **Class:** hang. **Promise:** 260, 30, 99; clients.md, "name several nodes … and the client can connect while one node is down"; errors.md gives `57P03` for "Connect to another node".
- **It takes** the same fault, an ordinary role, and the manual's `host=db1,db2,db3` with no `connect_timeout`. A PostgreSQL subscriber ignores that option anyway.
- **Seen:** the login waited 17 s, and ended with `FATAL 40001`, "partition N is unavailable". `psql` then gave up and tried no other host, in 3 of 3 runs. asyncpg did the same. The hint tells the reader to `cluster forget` a healthy node.
- **Cause** (read): `Startup::fresh_catalog` in `postgres/src/authentication.rs` waits without a limit of its own, and maps the failure by `refusal::failed`. libpq goes to its next host only for `57P03`, which `confirmed_catalog` in `startup.rs` gives after 1 s. It is another path than that of clients-9.
- **Fix:** let no login end in `40001`. Give `57P03` before AuthenticationOk, after a second or two.
- [Its case](../../tests/known-issues/cases/cut-off/libpq-does-not-get-past-a-cut-off-first-host.py).

## Leads

- **A frozen first host holds a subscriber for good.** It times out, connects to the same host again, and PostgreSQL ignores `connect_timeout` there. Its slot was lost (one run). The manual's "Name several nodes" does not help, so advise a load balancer.
- **In a planned restart, committed calls end in a broken connection.** The `57P01` answers the driver's own follow-up: asyncpg's reset, or the extra Sync with which psycopg leaves a pipeline. That hit 71 of asyncpg's 96 closed connections, and most of psycopg's in pipeline mode. The outcome reads as unknown, so it is safe, but promise 274 says that no payment fails. psycopg's `DEALLOCATE` after a statement might show the `57P01` itself (not tried).
- `pay_once` in `examples/clients/schema.sql` answers "paid" for a payer or payee that does not exist, and so makes or destroys money (read only).
- After a publication is renamed or dropped, a consumer that reconnects from beyond that change may get `42704`, though the manual says that its stream goes on (read only: `Publications::new`).
- `UPDATE` of a partitioned table gets `55000` if any table partition lacks a replica identity, where PostgreSQL leaves out the pruned ones. With `REPLICA IDENTITY FULL` only on the parent, the old row is sent, and PostgreSQL sends none.
- A chain of expired rows that refer to each other, as by `previous_id`, loses about a row a sweep: 6 of 200 in 65 s.
- `EXECUTE` of a `DECLARE` that Parse has prepared returns the query's rows, and opens no cursor.
- Not tried: Debezium and JDBC's pools through faults, PgBouncer, the sample HAProxy, promises 176 and 177, and TLS.
