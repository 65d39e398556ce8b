# A snapshot keeps a right that is gone

**Found by** a tester of access, access-3 and access-7.

**How it showed.** An open `READ ONLY` transaction read a revoked table once that was dropped. It also read through a function and a view that had stopped lending their owner's rights. Replacing either with one that shows less had no effect on it.

**Cause.** A dropped object got the snapshot's own grants back, and what a view or a definer lends was not counted among the rights.

**Fix.** An object that has been dropped, or that lends otherwise now, is granted to nobody in the snapshot and lends nothing (`planner/src/access/lending.rs`). The error is 40001, since a new snapshot may succeed. A dropped object's last grants cannot be had: a revoke and a drop can be one transaction.

**Test.** `server/tests/access/snapshots.rs`.

**Cost.** A report by a role that is no superuser fails if it goes on to use such an object, even where no right was revoked.
