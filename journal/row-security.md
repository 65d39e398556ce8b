# Row security

## The problem

A trial with a fare service for 14 cities could not keep them apart in one table. `CREATE POLICY` and `security_barrier` were refused.
The usual substitute, a view for each city, leaked: `WHERE holder::int = 0` failed on another city's row, and the error quoted it.

Three things made this harder than in PostgreSQL. Roles share their plans. A write has several routes, of which two are compiled and one takes an escrow lock.
And `current_setting` and `current_user` ran only at a transaction's coordinator, so a payment that called one lost all of those.

## Choosing the policies

| Option | Why not, or why |
|---|---|
| Test the role inside the expression, and share plans | Every plan would hold every role's policies, joined by `OR`. No policy could name a key, and the owner's plans would pay too. A view's owner and a foreign key's action are not the session's role. Not built. |
| Choose them as a statement is bound, with plans for each role | Chosen. The cache already had scopes for roles whose search paths differ. A database with no row security keeps its shared plans. |

The risk of the second is a plan that outlives its role. So a plan that names such a table also needs the privilege `Identity` on the role that it was bound for, which only that role has.
Every route already checks a plan's needs. One route does trip it: a function in SQL that sets the role is not planned again, and is refused.

## Checking new rows

The first idea was to list policies in `RowPlan::new`, like `CHECK`s. That list is one for each table, but a write's checks depend on the role, on a view's owner, and on whether the statement has `RETURNING`.
A filter after the write, as for `CHECK OPTION`, was rejected too. A duplicate key would be reported before the policy, which tells a tenant of keys that it could never insert, and an insert with a filter above it is not deferred.

So a write carries its checks, and `RowPlan::under_policies_of` puts them first in its copy of the list. No route has code of its own for them, except that a partitioned write maps their columns to each leaf.
They are in `Write::conditions` behind a marker, because a released type cannot gain a field. The marker fails if it is ever evaluated as an ordinary condition.
An update drops a check that its filter has already made on columns that it leaves alone.

## Keeping conditions off hidden rows

Wrapping each condition as `CASE WHEN policy THEN condition END` needs no care about order, but hides keys and escrow guards from the planner. It was not built.
A `Barrier` operator is opaque to every pass that does not know it, which is the safe default. Only `pushdown` knows it.
If the policy fits in the scans, the query's conditions are appended behind it and the barrier goes, so the plan is what it would be with a hand-written `WHERE`.

A first draft let a condition pass any barrier if the parts that use columns cannot fail, which is PostgreSQL's rule. But errors in constants are raised here only when they are reached.
So `balance <> 777 OR 1 / (SELECT 0) = 1` tells whether a hidden balance is 777. Now nothing that can fail passes, and an operand such as `$1 + 1` is worked out before any row is read.

That still left two ways to test a guess at a hidden value, and [a later check](promise-checks.md#row-security-and-the-memory-ledger) found both.

- A variable counted as leakproof. But one that stands for a failed subquery raises that error in the first row that reads it. Such a variable is now read before any row is.
- `n = 1 / (SELECT 0)` could name a key. If a join then offered a better key, it became the scan's first condition, ahead of the policy. A scan now remembers its barrier's conditions, and keeps them first.
  Working out every such operand early was rejected: it would fail `$1 = 0 OR n = 1 / $1`, and put a step before a payment's update.

## Parameters beside the rows

Every job already carries its session's settings. Within a policy, `current_setting('app.city')` becomes `Op::Setting`, which reads them from the context as the time zone is read. `current_user` becomes a constant.
Other statements keep the old forms, since release 0.5 could not decode the new one.

## What it costs

Instructions for one payment, by `shardline-bill --profiles DIR pay+tenant pay+policies`. Both cases run as a role with `app.city` set. The second has a policy on each of the four tables.

| | No policy | Policies | Added |
|---|--:|--:|--:|
| `pay` at first, in the tests' build | 150,767 | 164,333 | 9.0% |
| `pay` now, in the tests' build | 150,861 | 157,245 | 4.2% |
| `pay` now, in the release build | 97,212 | 101,626 | 4.5% |
| `tap` now, in the release build | 50,820 | 52,515 | 3.3% |

The guess was that reading a parameter would be cheap. But each of five tests of a policy parsed it again. Four changes followed, and were counted only together. Their shares are read from the first profile.

| Change | Instructions, about |
|---|--:|
| A parameter keeps the value that it was first cast to | 4,000 |
| A role's plans are found by its id, and not by hashing a whole scope | 1,500 |
| `coalesce(condition, false)` compiles to one branch | 1,000 |
| `Identity` adds nothing to what a transaction relies on | 500 |

## The change feed

PostgreSQL streams every published row to a replication role. Filtering here would need policies with subqueries to be evaluated long after the commit, and an update could cross the policy.
So a stream is refused if policies bind its role on a table whose rows it is about to send. That goes by today's schema, so it covers changes from before row security was enabled.

## What comparing with PostgreSQL found

80 scenarios of random policies, with 19,200 random statements, gave no difference.

- PostgreSQL 15 went on using a prepared statement's plan after `ALTER ROLE … NOBYPASSRLS`, and showed all rows. We do not follow it.
- `pairs::` showed that an update tests its partition bound before its policies. We had policies first.
- A stored expression was printed with bare column names. In `EXISTS (SELECT FROM leases WHERE n = rooms.n)` that gives `n = n`, so a restore would have opened the policy. This was found by reading, and the backup's test has the case.

## Not built

A row is locked before its policy is tested, so a tenant can hold up another's row by naming its key. To release that lock would need a rule for rows whose tenant changes. [Its holder is ended instead](bugs/a-tenant-held-up-a-hidden-row.md).
