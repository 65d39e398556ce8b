# The audit log misses things in silence

**Found by** testers of access and of outside services, access-4, access-5, access-6 and outside-7, and a review of the documents, listed-47.

**How it showed.** Lines were dropped on a full disk. A padded `REVOKE` lost its table and role. There was no line for a superuser's old snapshot, for expiry and its pauses, or for the start of a stream or an archive.

**Cause.** A background writer discarded its errors, and a killed node lost its queue. Definitions were cut at 4 KiB. A superuser's snapshot took what is audited from its own grants. The rest never told the log.

**Fix.** Each line is written and synced before its action, and an error refuses the action. Definitions are logged whole. Every snapshot audits what its own or the latest schema does, and tables that have been dropped since. The missing events are logged. A folder that has been moved away is made again: at first that stopped all logins, as a tester of the new guards found.

**Test.** `server/tests/access/audit.rs`.

**Cost.** With `--audit-log`: each logged action waits for a sync, which it shares with others and which does not hold up its shard, and a confirmation for each step of a superuser's snapshot. Nobody can log in to a node whose log cannot be written.

**What is left.** No node can see who reads an archive's files, since that takes no node. Only the store's own log can.
