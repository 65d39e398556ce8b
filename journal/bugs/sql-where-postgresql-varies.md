# Differences in which PostgreSQL has no one answer, or a wrong one

All were tried on PostgreSQL 15, and none has been changed.

## A `timestamptz` literal in a function

We read it in the time zone of each call. So does PostgreSQL, for a function in SQL. In PL/pgSQL it keeps the first call's value after
`SET TIME ZONE`, but only until the plan is thrown away: `DISCARD PLANS` changed the answer, and so did `CREATE SCHEMA` in another session.
No program can rely on that, and ours is the answer of a fresh plan. So it is not counted as a bug.

## `'now'` in a prepared statement

We read it at each execution. PostgreSQL keeps the moment of the preparation, but again only with its plan: `ANALYZE`, `DISCARD PLANS` and `CREATE SCHEMA` each gave it a new one.
Drivers prepare statements unasked, so to keep it would stamp rows with an old time.

## `to_char` of a float with too many digits

`to_char(-1234567::float4, '9999999.99MI')` is `1234567-` here. PostgreSQL drops the sign along with the decimals, and so shows a debt as a credit.

## A stable deferred trigger

It sees all of its transaction's rows. PostgreSQL's depends on how the same `INSERT` is sent:

| | The trigger sees the row |
|---|---|
| Alone in a simple query, or last in one | No |
| The same, if the table has a foreign key, or the statement calls a volatile function | Yes |
| Followed by `SELECT 1`, or in a block | Yes |
| Alone in the extended protocol | Yes |

Keeping the statement's snapshot until the commit would mend the first line and break the second, and a job cannot tell a block that was sent
whole from a lone statement. An exact copy would let one unbalanced entry past a trigger that sums a ledger. A refusal would fail the balanced
ones, which both accept. Neither has been built. The case stays in [`sql-differences.sql`](../../tests/known-issues/cases/sql-differences.sql).
