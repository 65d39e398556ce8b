# Changing the schema from several open transactions

**Problem.** The schema was one row of the catalog under one lock. An idle `BEGIN; CREATE TEMP TABLE` held up every other
change of its priority, and each statement added a whole copy of the schema to its transaction's draft.

| Option | Against |
|---|---|
| Abort the idle holder | It is a correct application, and PostgreSQL lets it be |
| Keep temporary tables out of the catalog | A second kind of table in every partition, and migrations still block each other |
| Keep one row, and merge three versions at commit | The transaction layer would have to understand schemas, and conflicts would show only at `COMMIT` |
| Have each statement take its own locks, as PostgreSQL does | Dozens of statements to get right, and each new one |
| **One row for each object, and locks worked out from the difference** | Each statement compares two whole schemas |

Drafts of reference tables were already moved onto later versions row by row, so the commit needed nothing new. A statement is
worked out first and locked afterwards. If the schema has changed in between, the same function gives the locks of that
other change, and the statement is run again only if the two conflict.

**OIDs.** A counter outside the transaction would cost an fsync a statement, and blocks would use up the 2^30 that there are,
since a statement cannot say beforehand how many it needs. So there are 32 ranges, each with a count in the schema, and a
transaction locks the first free one.

**What the test found.** Six sessions run random DDL, and the committed statements are replayed in order on another node.

- A catalog merged with a draft keeps the draft's version. The cache of schemas went by version, so a transaction that had
  already changed something was validated against its own old view, and two tables got one name.
- A `CREATE OR REPLACE` that changes nothing has no difference, and so took no lock. Statements now also lock what they name.
- A generated name such as `t_pkey1` depends on another object's having `t_pkey`, which is now locked too.

## Roles that hold up others

A review on four nodes found three ways for a role with no right to a table to hold up its users.

- **Redefinitions restarted every statement.** One `CREATE OR REPLACE FUNCTION` every 100 ms kept an `UPDATE` of half a second from ever
  ending. Locking each function that a statement calls would cost every payment a lock. So a redefinition now names its object's owner,
  and a statement names the owners of what it uses ([`definers.rs`](../crates/planner/src/catalog/definers.rs)). Superusers' objects
  stay global, so a schema with no other owner pays nothing.
- **An open `CREATE VIEW` locks the table beneath it**, and needs no right to it. Refusing the view would differ from PostgreSQL, so its
  transaction gets the lowest priority instead. That has to last, or an innocent change before it would raise it.
- **Partitions remember 64 altered tables**, and restart whoever is older than that. Changes to a session's own temporary tables are no longer counted.

Every ordered pair of 42 writes and changes of schema was then run in two open transactions on different nodes. All 1,722 ended as some serial order does.
