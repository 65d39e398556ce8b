# Ranges and pages under hashing

**Problem.** Hashing scatters neighbouring keys. `id > x ORDER BY id LIMIT 20` visited all 256 partitions, read 20 rows
from each, and inside a transaction locked everything after `x`. Through an index it read and fetched the whole range.

## Keeping neighbours together

| Option | For | Against |
|---|---|---|
| Partitions by key range, split as they grow | Any type; no width to choose | A second kind of partition, in the balancer, the routing map and every failover path |
| **Hash `floor(value / width)`** | A function of the value, so clients still route by it and nothing below SQL changes | Integers and time only; the user chooses the width |
| The same by default for `serial` keys | sysbench's tables would get it | A small table would sit on one core, and would no longer share shards with its children |
| Buckets that widen with the value, for every integer | Small tables stay spread, and all tables agree | Changes every client's hash, and puts large neighbouring ids of hot rows on one core. Not tried |

A route names what is hashed, not the column's value, so two routes are equal only if their partitions are. A join or
a foreign key stays on one shard only if the widths are equal.

## Pages

- **Dense keys** (`execute/page.rs`). Look up the next `n` values, then a window sized by the density found, then the rest.
  The windows are locked, absent keys included, so the answer is serializable. A read that reaches "the rest" starts again on a snapshot.
  That replaced a test of each range's length before the statement ran, which could not have foreseen a page's.
- **Any other order.** Each partition is asked for the mean share of `n` and four deviations. One whose rows are all among the
  first `n` is asked again. A wrong guess costs a round trip, never an answer.
- **Indexes** (`execute/index_merge.rs`). The partitions' entries are merged in growing batches. With no statistics, an index is
  chosen for its order only if no other condition could make it read everything.
- **Locks** reach only to the `n`-th row, which is found first without a lock. If that guess is stale, the scan locks on from there.

CPU time of four nodes for a page of 20, from 1,200 pages each, sampled on a busy machine:

| | ms |
|---|---|
| Sparse keys, 20 rows from every partition | 5.1 |
| Sparse keys, each partition's share | 4.0 |
| Dense keys | 0.65 |

The share gained less than I expected at this size: what is left is a message, a task and a branch for each partition,
with no one function above 8% of the profile. One piece of work for each node would remove that, and is not built.

## sysbench

`scripts/sysbench` runs `oltp_read_write`. These are single runs of 4 s on a machine that was overloaded by other work, with four
nodes and four tables of 100,000 rows. They show only the order of things.

| | Best tx/s | At threads |
|---|---|---|
| Shardline, the tables as they are created | 188 | 8 |
| Shardline, buckets of 1,000 | 297 | 8 |
| PostgreSQL with a standby, `SERIALIZABLE` | 630 | 8 |
| The same, `READ COMMITTED`, its default | 8,621 | 64, the most tried |

- Three quarters of its accesses go to 1% of the rows, and it reads 400 of those before it writes. Under any serializable
  scheme more threads bring only more aborts.
- Its four ranges make about 200 partitions take part in a transaction. Every later statement has each of them confirm
  its locks, so that a transaction never sees new rows beside old ones after a failover, even one that is going to abort.
  Confirming only at the commit would be far cheaper, and would give that up. We kept it, [but for bare writes](pipelined-writes.md).
