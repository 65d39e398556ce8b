# Keeping what each release stored

## The problem
What any release stored must open in every later one. The only test built the previous release from git, so nothing older was ever opened, and a checkout without history tested nothing.
That is how [the first release's backups](bugs/an-early-backup-restores-no-rows.md) came to restore no rows, unnoticed.

## Options

| | Cost | Verdict |
|---|---|---|
| Build every release in CI | 2 to 7 minutes each on a busy 32-core host, for ever more releases; needs the history | No |
| Keep sample bytes of each type | `formats` does so already. It cannot see a change of meaning, such as a search path | Not enough |
| Keep real directories and backups | 108 to 157 kB a release, and 71 kB for 20 lone nodes with the flaws of 0.2 | Chosen |

`tests/kept/make.py` has three nodes take 599 payments and a backup, and then kills them under 24 clients, once each has checkpointed and dropped its first segment.
The test demands that opening restores some prepared transactions, so an archive with none in doubt fails.

The expected answers stand beside the SQL, not in the archive, so a check can be added without remaking one. The script first holds the old release to them.

The tests of outdated indexes would race with the rebuild that a cluster of version 2 starts as it opens. So those directories were left as by a `cluster finalize` of 0.3 that was interrupted
before its rebuild, and written to until their logs held nothing older.

Unpacked files are copies, so the nodes go on under a new cluster id. Files that stay in place are covered only by `make test-upgrade` and the simulator.

## Version 6: what cannot be compressed
Its files were made at `65db2037`, once the formats were frozen and before the release. They add an encrypted log and backup, cold files, and the archive's backlog. None of those can be compressed.

| Archive | First try | Kept | What changed |
|---|--:|--:|---|
| `version-6` | 2,501 kB | 356 kB | One node of three is encrypted, and only just before the kill, after a `CHECKPOINT` |
| `continuous-6` | 1,275 kB | 396 kB | The standby gets its key at a restart, so its log has both kinds of write |
| `outage-6` | 1,419 kB | 24 kB | The node is killed at its first spill. With tiny files, 12 s of outage had made 544 |

A copy of a cluster does not archive, so the backlog needed a node of its own. The test rewrites its `place` file, so that it goes on as the same cluster. With the backlog's files deleted by hand, the archive got a gap over the test's instant.
Its archive is at `/proc/self/cwd/archive`, since a cluster remembers an absolute path. That node had been restored with a slot, so it also keeps a jump in its LSNs.

A wrong guess: that a permission to expire would hold in the unpacked cluster of three. Its digest covers the cluster's id, and a copy has a new one. So only the lone node can show that a permission lasts.

## Log format 2 is not opened
Its frames are today's: `wal` changed only in names and the format's number. But 246 commits lie between it and cluster version 1, with no rule about formats, and they changed what is inside.

- Replication's entries gained witnessed positions (format 3), and writes gained a version (format 4).
- The catalog went from 23 serialized types to 62, and is now a row for each object.
- Views, defaults and checks were text. Now they keep what each name meant, so converting one takes the binder, which is what a restore runs.
- A converter would also have to choose among replicas and settle transactions in doubt as that release did. Replication, transactions and the catalog differ by 19,301 added and 9,248 deleted lines.

So a decoder would be a second copy of recovery, and no modest one. That release's own `backup` has the first. The refusal names it, and comes before any write.

## Does that backup carry everything?
Its dump covers each field of that release's `Schema`: tables, views, sequences with their positions, routines, comments, and roles with verifiers and grants. It had no triggers, slots, expiry or other databases.
Transactions in doubt are settled when the old release starts, before the backup.

Each of the three oldest releases also ran the statements of its own SQL tests, and its backups were restored by this one. Every table and view had the same rows: 32 relations for the first, and 202 for each of the others.
Oddities that were tried on purpose, on the first release:

| Oddity | Result |
|---|---|
| `DEFAULT 'now'`, which it read at each insert | Was fixed at the time of the restore. Now kept moving, if it is the whole default |
| Rows of a table with no columns | Its `COPY` writes none, so the backup silently lacks them |
| A table named like one of its catalog's | Its `backup` fails |
| A table named like a later system view | `restore` fails its count of that table |
| A function named like a later built-in one, as `to_json(int)` | A view silently calls the built-in one. Putting `public` first on the path would break the opposite case, since that release preferred its own built-in ones |
| A set-returning function in a view's `CASE` | `restore` names the view and leaves it out |

The changelog says what to do before the backup.
