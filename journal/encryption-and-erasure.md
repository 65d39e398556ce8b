# Encryption at rest, and erasing rows

`grep` found card numbers in the logs and in one-off backups. A deleted name was still in two log segments after 14 minutes, and `CHECKPOINT` did nothing.

## Where to encrypt

| Option | Why not, or why |
|---|---|
| Each frame's body, inside `wal` | 0.5 would read such a frame as one with no batches, since its checksum holds. It would then start on a stale state in silence. A new manifest format prevents that, but only the recycler's thread writes the manifest, and the switch must happen at `finalize` |
| Each segment, with its key in the manifest | The same, and segments are made ahead of need, so a new key would wait for up to two of them |
| **Each write, above `wal`** | Chosen. The cluster version stays in the clear, so 0.5 refuses the log. `wal` is unchanged, and its checksums cover the ciphertext, so damage is told from a missing key |

It costs 41 bytes for each write, which is one turn of a shard. The disk's thread encrypts, so shards do no more work. Its effect on a commit's latency is not measured.

- **Random nonces, and not a count.** A machine that is resumed twice from one snapshot would repeat a count. A new salt after 4 GiB keeps each derived key far from GCM's limits.
- **A write's position is not authenticated.** Plain writes are accepted too, because a log is mixed after an upgrade. So this hides rows, and proves nothing about a disk that someone has changed.
- **One file of keys, and no `--key-command`.** A node restarts itself after a restore, so it must be able to read its keys again. Every secret manager can write a file.
- **No `rotate-key` command.** Rotation and erasure need the same thing: that a node rewrites all that it stores. So `CHECKPOINT` does both.

## What outlives a delete

The first plan was to force a checkpoint and trim the log. Reading the code found six more copies.

| Copy | Rule |
|---|---|
| A participant that has prepared the delete, but not applied it when the client is answered | Wait for the branches that were prepared when the order came |
| A backup checkpoints at its commit point, which it learns only from a later record | The primary appends empty records until the backup has passed its own end |
| A saved reply under 1 KiB is kept for as long as its gateway runs, and `RETURNING` puts rows there | After 2 s it is replaced by the bare fact that the request committed |
| A run of the archive's backlog could begin before the archived mark, and each checkpoint logged it again | Cut the run at the mark |
| Spare segments, and the unused ends of recycled ones | Go on in a new file, and delete every older one |
| Files of cold rows | Flush, and merge all runs. Large files that overlap nothing newer are kept as they are |

An order is polled through three stages, and keeps only soft state. A durable order in the catalog would reach nodes that are down, but the operator could not tell when it was done.
A restart loses the rule against reusing old files, so the order then begins again.

Trying it on real nodes found five more cases.

| Case | What happened | Rule |
|---|---|---|
| `DELETE …; CHECKPOINT` in one message | It succeeded, and the row was in every log, since the delete had yet to commit | `25001` in a transaction that has changes. To refuse every block, as `VACUUM` does, would fail drivers that always begin one |
| A replica that has just moved away | Its node keeps it for 30 s, which is the order's patience. The order took 37 s after `cluster add` | An order retires it early, as a lack of memory does |
| A primary that moves back after a restart | The order failed after 30 s. We first blamed the retired replicas, but it failed without them too. It ran as a whole transaction in that partition, so the move waited for it while it waited for the move | It runs on its session's node, with no branch |
| Cold rows beneath an idle transaction's range lock | The flush waited, and that counted as work. The order never ended | It counts as being held up |
| A dropped column | Its values stay in the rows until those are updated | The manual says so. To rewrite every such table is a change of schema's work |

## Not built

- A standby has no `CHECKPOINT`.
- Events in a partition's outbox stay until their slots acknowledge them. Waiting for that would make erasure depend on a consumer.
- The simulator gives no such order. It changes no rule of commit or recovery: it only appends empty records, forgets replies as the sweep does, and checkpoints sooner.
