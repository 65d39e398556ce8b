# Partitioned and temporary tables

**Problem.** Queues and ledgers written for PostgreSQL use both. Neither is needed for capacity here, so the aim was
the least mechanism that gives PostgreSQL's answers. Nothing below was measured.

**Partitions.** Three designs were weighed.
- *One table, with partitions as views of it.* Every statement on the parent works at once. But a partition's own
  indexes become partial indexes of the whole, and ours keep an entry for every row, so a queue with an index on each of
  `n` partitions would write `n` entries a job.
- *Bind the statement once for each partition.* No new operator, but volatile subqueries run many times, `RETURNING`
  loses its order, and a row cannot move.
- *Real child tables; the parent's write hands each row to a child's* (`execute/partition.rs`). Chosen. `MERGE`, `COPY`, views
  and triggers needed nothing more, and a read is an `Append`. Pruning is a guard on each branch (`plan/partitions.rs`),
  tested at run time, since literals are parameters and plans are shared.

A partition's bound is one more check of its rows, so `ATTACH` validates as `ADD CHECK` does.

**Temporary tables.** Keeping them in the session's node would spare the log, but a statement may run on any node, and
may join them with other tables, so every operator would need a second kind of storage. They are ordinary tables in a
schema that one session can see. The price is a change of schema for each.
