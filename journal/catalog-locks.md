# Changing the catalog beside the traffic

**The problem.** The catalog was one lock. A fare change twice a second took the payments' p99 from 15 to 112 ms, a migration to 917, and an open
`BEGIN; CREATE TABLE` blocked every read.

| Option | Against |
|---|---|
| Leases on versions, as in F1 | An answer would depend on a clock |
| Every statement locks the objects that it names | A lock for each function and table in each payment, and `CREATE OR REPLACE` would wait for idle callers |
| **Lock only rows; let each partition remember what the last versions altered** | A statement that was planned too early is run again |

A change is a private draft until it commits. Then it locks the altered tables everywhere, and writes the new version's name to every partition by
ordinary two-phase commit. Fare changes now cost nothing that we can measure (11 to 16 ms). Migrations fell to 88–116 ms, which is still a miss: each commit stalls its table for a few round trips.

## Definitions

Functions, views and grants have no rows to lock, but an old one must never meet rows that were written under the new.

1. At first nothing was checked.
2. Then any redefinition restarted every running statement at its next lock. That was right, and let a role that looped `CREATE OR REPLACE FUNCTION` on its own
   function starve every long statement in the cluster.
3. Now a statement says whose definitions it relies on, and a redefinition concerns only those. What a superuser owns stays global, so a payment usually declares nothing.

We considered sparing a statement that had been restarted twice, as PostgreSQL in effect does. It would have been a wrong answer by our own promise.

## A bug that splits found

A participant that had to fetch a transaction's draft whole did not get the draft's own changes with it. If another change then committed, it read reference rows without them.
The seeds had missed it because all their changes lock one row, so that two never overlapped. A split is a change that locks none.
