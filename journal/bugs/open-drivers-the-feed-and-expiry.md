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

## Leads

- **A frozen first host holds a subscriber for good.** It times out, connects to the same host again, and PostgreSQL ignores `connect_timeout` there. Its slot was lost (one run). The manual's "Name several nodes" does not help, so advise a load balancer.
- **In a planned restart, committed calls end in a broken connection.** The `57P01` answers the driver's own follow-up: asyncpg's reset, or the extra Sync with which psycopg leaves a pipeline. That hit 71 of asyncpg's 96 closed connections, and most of psycopg's in pipeline mode. The outcome reads as unknown, so it is safe, but promise 274 says that no payment fails. psycopg's `DEALLOCATE` after a statement might show the `57P01` itself (not tried).
- `UPDATE` of a partitioned table gets `55000` if any table partition lacks a replica identity, where PostgreSQL leaves out the pruned ones. With `REPLICA IDENTITY FULL` only on the parent, the old row is sent, and PostgreSQL sends none.
- A chain of expired rows that refer to each other, as by `previous_id`, loses about a row a sweep: 6 of 200 in 65 s.
- `EXECUTE` of a `DECLARE` that Parse has prepared returns the query's rows, and opens no cursor.
- Not tried: Debezium and JDBC's pools through faults, PgBouncer, the sample HAProxy, promises 176 and 177, and TLS.
