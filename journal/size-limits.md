# A limit on a database's size

**The problem.** With a database for each city, one city filled nodes of 256 MiB, and 11 of 20 inserts in another then failed.

| Option | Verdict |
|---|---|
| A counter row for each database | Exact, but every insert would visit one more shard, and that row would be the hottest of all |
| An equal part of the limit for each partition | No messages. But a tenant with few distribution values would be refused at a 256th of its limit |
| Each shard asks all the others | Messages grow with the square of the shards |
| **One shard adds up, and tells the others** | Two requests for each shard in each round. The limit can be passed by one round's writes |

Only the last was built. The limit is an ordinary setting of the database, so nothing new is stored, and dumps and backups already carry it. It is read from the catalog and never from a session.

## The details that matter

- **Committed rows are not enough.** One `INSERT … SELECT` could fill the nodes before any round saw it. So each shard counts what it lets in, by transaction, and reports those that are still open.
  The write sets that the shards already weigh would not do: a big `UPDATE` or `DELETE` would count as growth, and stop the tenant's payments.
- **Each shard may use all the room that is left.** An equal part would end the overshoot. But 1 GB over 1,600 shards is 650 kB a round, which would refuse a load far below the limit.
- **Bytes are counted where the write is made,** and not where it lands. A deferred insert arrives without a header, and so without its database.
- **A full database must still delete and debit.** A balance can need one more byte, and `ON DELETE SET NULL` moves index entries. Those get an allowance, counted from where the database stood, since it may be far over its limit.

## What it costs, and how far it is passed

Under callgrind, 4,000 of Kestrel's `pay` ran once on one node of the development build, with a limit. They took 703 million instructions.
The limit's functions took at most 6.1 million, or 1,500 a payment, which is under 0.9%. That counts nested calls twice, and leaves out the tests that are inlined.

Twelve clients inserted rows of 1 kB as fast as they could, on three nodes of two shards each, on a crowded machine. The limit was 32 MiB. Each row is three runs.

| Rows a statement | Time until the last insert | Final size, MiB |
|---|---|---|
| 10 | 4.5 to 5.5 s | 32.4, 32.8, 35.3 |
| 1,000 | 1.5 s | 77.1, 70.1, 58.3 |

So a limit should be many times what a tenant can send in a second. Rounds were not run on a large cluster.
