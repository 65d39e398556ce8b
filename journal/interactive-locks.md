# Locks in open transactions

**The problem.** Programs written for PostgreSQL do not retry, so a deadlock that only our read locks cause is a failure.
TPC-C shows both kinds. A new order reads its warehouse's tax while payments add to the same row's takings, and the two
take warehouse and district in opposite orders. And two transactions that read a row and then write it both wait to upgrade.

**Reading other columns.**

- *An escrow lock with pins*, as functions had. It needs no new mode, but escrow conflicts with shared, so `SELECT name`
  would hold up `SELECT *` and every scan. Readers could deadlock with each other.
- *A lock for each column.* Every writer would take several locks, and payments would pay for it.
- *A key-share mode*, which goes with both shared and escrow, and pins the counters that it reads. We chose this. A key's
  holders had been all of one mode, which lets a hot row's hundreds go unvisited. They now have one mode and then the
  key-sharers. A foreign key's check takes the same lock, which replaced a guess at what the parent's other users take.

A read of a column that its node has seen added to takes a shared lock as before. A pin there would send each addition to an exclusive lock.

**Learning upgrades.**

- *At the gateway*, by comparing the keys of a transaction's statements. It misses reads through an index and writes by any other path.
- *After a deadlock.* It has no signal for unlearning, and a client has seen an abort for each lesson.
- *At the rows*, by counting how many of a statement's read locks its own transaction later upgrades. Every path passes
  there, and the count goes on under the stronger lock. We chose this. Whole transactions do not learn, since they are retried unseen.

**Aborts measured**, on four processes of a debug build, 64 partitions:

| Workload | Committed | Aborted |
|---|---|---|
| Transfers among 50 accounts, `FOR UPDATE` in key order, 32 clients | 11,475 | 0 |
| The same without `FOR UPDATE`, from a cold start | 8,302 | 21 |
| TPC-C, 4 warehouses, 16 clients | 6,800 | 0 |
| The same, 64 clients | 23,517 | 6 |

TPC-C was go-tpc 1.0.7, with a PostgreSQL driver in place of its MySQL one. The few aborts that we looked at were on the `FOR UPDATE`
of a district or a customer. The likely cause is that a new order reads its customer before it locks the district, and a payment goes the other way.
