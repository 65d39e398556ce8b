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
