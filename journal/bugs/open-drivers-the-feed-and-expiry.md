# Open: what a test of drivers, the change feed and expiry found in 0.6

Found by a tester of clients and connectors, at 5cc6f0e2. The causes were read, and no fix has been tried. [drivers-3](a-retry-through-a-pool-never-committed.md) and [drivers-10](a-pools-reset-is-refused-after-a-commit.md) are fixed.
Promises go by their numbers in [the list](../promise-list.md), and paths leave out `crates/`.

## Leads

- **A frozen first host holds a subscriber for good.** It times out, connects to the same host again, and PostgreSQL ignores `connect_timeout` there. Its slot was lost (one run). The manual advises a load balancer.
- **In a planned restart, committed calls end in a broken connection.** The `57P01` answers the driver's own follow-up: asyncpg's reset, or the extra Sync with which psycopg leaves a pipeline. That hit 71 of asyncpg's 96 closed connections, and most of psycopg's in pipeline mode. The outcome reads as unknown, so it is safe, but promise 274 says that no payment fails. psycopg's `DEALLOCATE` after a statement might show the `57P01` itself (not tried).
- `UPDATE` of a partitioned table gets `55000` if any table partition lacks a replica identity, where PostgreSQL leaves out the pruned ones. With `REPLICA IDENTITY FULL` only on the parent, the old row is sent, and PostgreSQL sends none.
- A chain of expired rows that refer to each other, as by `previous_id`, loses about a row a sweep: 6 of 200 in 65 s.
- `EXECUTE` of a `DECLARE` that Parse has prepared returns the query's rows, and opens no cursor.
- Not tried: Debezium and JDBC's pools through faults, PgBouncer, the sample HAProxy, promises 176 and 177, and TLS.
