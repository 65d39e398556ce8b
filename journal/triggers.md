# Triggers and deferred constraints

**The problem.** Django makes every foreign key deferred, and ledgers such as django-hordak check their
balance in a deferred trigger. Done naively, any trigger brings each row to the coordinator and makes
every lock exclusive.

**One queue.** Foreign keys' checks and actions, deferrable unique keys and `AFTER` triggers are all events
(`execute/event.rs`), as in PostgreSQL. A partition that writes a row sends its events back with its
reply, so the write itself stays where the row is. A deferred event moves to the transaction's own
list, which savepoints keep and the commit empties.

**A trigger is a function of its own.** We could have compiled a trigger function once, with rows of
unknown shape. Instead it is compiled for each trigger, with `NEW` and `OLD` as typed parameters. Then its
footprint is known like any function's, and so are the columns that it reads and sets:

- An `AFTER` trigger that does not read a counter leaves the update its escrow lock.
- A `BEFORE` trigger that only assigns to `NEW` is folded into the update's assignments.
- Any other that reads no table runs on the row's partition.

**What was not done.** `updated_at = now()` still makes the lock exclusive, in a trigger as in a
statement. Escrow applies additions in any order, and the last writer of a timestamp must be the last
in the serial order.

**`MERGE` and views add no operators.** `MERGE` is a join whose rows are marked with their clause, and
then an ordinary write for each clause. A write through a view is bound as one of its table.

**Evidence.** The generator puts random triggers, deferrable keys and generated columns on the tables of
its statements. It found that PostgreSQL shows a `BEFORE` trigger NULL for a generated column, and
rejects a deferrable arbiter only when a row gets as far as that index.
A ledger kept by triggers, with one hot account, makes 30 commits in a round trip under escrow, and 10 when
a trigger reads the balance (`crates/sql/tests/engine/triggered_ledger.rs`).
