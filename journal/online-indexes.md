# Online indexes

**The problem.** `CREATE INDEX` read its table under shared locks until it committed, so writers stopped for the whole build.

**Options.**

- *Build from a snapshot, then catch up from a log of changes.* It needs that log, and a failover loses the snapshot.
- *F1's states, with a backfill in small transactions.* We chose this. F1 needs a delete-only state because servers may be
  a version apart. Here a change of schema commits under locks on the table, so one invalid state is enough.

**Who drives it.** A job in the cluster would outlive its client, but needs an owner, a lease and a way to cancel. The
session's connection needs none, and PostgreSQL also leaves an invalid index when a session is lost.

**Three traps**, found by reasoning and held by `tests/engine/online.rs`:

- Two old rows share a value, the backfill enters one, and a writer deletes the other and with it the entry. The unique
  index would become valid and lack a row. So in an invalid index a writer deletes only its own row's entry.
- An index on an expression keeps it in a hidden column, which old rows lack. The backfill fills it in, and until then no plan reads it.
- An orphan whose primary key changes can move behind a validation. So such an update checks a `NOT VALID` foreign key.

**Measured** once, on four processes of a debug build, beside 2,000 payments a second: an index on a million wallets took 2.7 s.
A unique one on an expression took 4.1 s while a fifth node was being added. No payment failed, and both had the size of the same
index built in one transaction. The size of a batch, 2,048 rows, and the four partitions at once were not tuned.
