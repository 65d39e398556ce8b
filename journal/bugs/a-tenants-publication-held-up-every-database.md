# One tenant's publication held up every database's changes of schema

Found by a tester of access control, access-9 of 0.6.

## How it showed

While one database's migration had added a table to a publication and stayed open, another tenant's `CREATE TEMPORARY TABLE` waited. So did a superuser's `CREATE ROLE`.

## Cause

Every change of schema shared one lock on all the cluster's publications. It had two purposes: a database's changes rely on what that database publishes, and all changes rely on whether the feed has begun to capture them.

## Fix

Each purpose has its own lock. One is by database. The other is taken exclusively only by the cluster's first publication, and shared only by changes that the feed would capture.
Below cluster version 7 a node also takes the lock of 0.6.

At first a superuser's `CREATE ROLE` and `ALTER ROLE … SET` were also ranked with its other changes to roles. That was undone: an open one then held up the taking away of a right,
as `taking_rights_away_does_not_wait_for_an_open_change` showed.

## Test

`feed::a_change_of_a_publication_waits_only_for_the_changes_in_its_database`.

## Cost

None. The cluster's very first publication still takes turns with every database's lasting changes.
