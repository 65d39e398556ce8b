# A woken node goes by its old catalog

**Found by** a tester of connections, connections-1 and connections-8.

**How it showed.** After a pause, a node prepared a statement with a column's old type, and stored 18:30 as midnight from then on. It also let a read-only block read a table whose right had been revoked.

**Cause.** Both took the catalog of a partition that the node believed it led.

**Fix.** `recent_catalog` is gone. A snapshot's rights, the feed's sender, a trusted login and every statement but an unnamed one that is bound at once get a confirmed catalog. That one is checked where it runs. That first fix left out its other uses: a Describe, a Bind to a named portal or with binary values, and a value that the old type refuses. Each of those now confirms its types first. A tester of drivers showed the last on a node that was cut off, and a portal that is described but not run (drivers-3). Taking the new types after the statement had run was a mistake: a binary 5 was stored as 2.5e-323 (answers-4). That Bind now gets 40001.

**Test.** The tests of `server/tests/access/woken.rs`.

**Cost.** A confirmation for each of those: each named Parse, `PREPARE`, `DECLARE` and `COPY`, each step of a snapshot that is not the built-in superuser's, and each chunk of the feed.
