# A snapshot keeps a right that is gone

**Found by** a tester of access, access-3 and access-7.

**How it showed.** An open `READ ONLY` transaction read a revoked table once that was dropped. It also read through a function and a view that had stopped lending their owner's rights. Replacing either with one that shows less had no effect on it.

**Cause.** A dropped object got the snapshot's own grants back, and what a view or a definer lends was not counted among the rights.

**Fix.** An object that has been dropped, or that lends otherwise now, is left only to its owner in the snapshot, and such a view needs its user's rights as well as its owner's (`planner/src/access/lending.rs`). The error is 40001, since a new snapshot may succeed. A dropped object's last grants cannot be had: a revoke and a drop can be one transaction.

**A first attempt** edited the snapshot's schema: no grants, and every such function and view an invoker's. A tester of the new guards broke it three ways. An owner's `pg_dump` failed (guards-1) or printed the edits (guards-2), and a guest's function ran with the rights of the superuser's definer that called it (guards-3). Running as the invoker is not always less.

**Test.** `server/tests/access/snapshots.rs`.

**Cost.** A report by a role that is neither a superuser nor the owner fails if it goes on to use such an object, even where no right was revoked.

**Later.** A role that owned a table as its snapshot began could still read it there, once it was given away and dropped. That [is refused](a-dropped-table-loses-its-last-rights.md) now.
A replaced mask (guards-8) was at first found by the names in a text, and is [now found as it is used](a-definer-lends-a-replaced-view.md).
