# SKIP LOCKED

**The problem.** A queue's workers ask for the first free rows in some order, and the rows are on many shards. A scan
locks its whole range, so the first worker would take everything and stop the inserts too.

**Options.**

- *Each shard locks its first `n` free rows.* One round trip, but a worker then holds `n` rows on every shard and returns `n`.
- *Lock, and then run the conditions again*, as PostgreSQL does. That needs a second plan for every join, and leaves locks on rows that fail.
- *Read without locks, sort, and lock a row only if it is free and unchanged.* A row that has changed was locked a moment
  ago, so it may be skipped. We chose this. The scan adds a column with the row's place and digest, which passes through
  joins, views and partitioned tables like any other.

**Locks linger.** A client hears of its commit before the participants do. A job that had just been inserted would be
invisible, and `NOWAIT` would fail on a transaction that had ended. So an unlocked scan first waits briefly for prepared
branches, and `NOWAIT` polls for a commit's time. It joins no queue, so it is in no deadlock.

**A wrong guess.** We expected an index to be the fast case. With 50,000 jobs waiting and 32 workers on a busy machine, a
debug build took 46 jobs a second without one and 4 with one, since every entry's row was fetched before the sort.
Reading the index in order, in growing passes, made that 444. An order that the index lacks still reads all the waiting jobs.

## Reservations

With 64 workers a queue gave 687 jobs a second. Each fetched over 32 rows from as many partitions, and then raced the others for them, at a round trip for each that it lost.

| Option | |
|---|---|
| Try a random one of the first few | A lone worker would not get the first job |
| Lock the index entry, and skip locked entries | One whose row proves to be taken would stay locked, and hold up that row's owner |
| **Reserve the row where its entry is, with no lock** | Built. Others pass over it. It ends with its transaction, or when the row proves to be taken |

A worker may reserve only what it would take, so the index must decide all its conditions. One that finds too few goes through all the rows as before, so a stale reservation can change the order, and never hide a job.
The same run then gave 11,654 a second at 5.5 ms, on a slower host. In turn on a crowded one it was 203 and 3,189.

A local index, which is the default for one that begins with a time or an enum, has no one place for reservations. Such queues, those with joins or other conditions, and one that is nearly empty, race as before. The last now takes one more round trip.
