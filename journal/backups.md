# Backups

## The choice

A backup could copy the nodes' checkpoints, which is fast. But checkpoints are taken at different
instants, hold prepared transactions, and fit only a cluster with the same number of partitions. So a
backup is logical: SQL for the schema and `COPY` text for the rows, read by an ordinary client in one
`BEGIN READ ONLY DEFERRABLE` transaction, which pins every table at one instant and then holds no locks.
Only this way was built.

A node holds a statement's whole result in memory, so `TABLESAMPLE partition(n)` reads a table one
partition at a time. `shardline_dump` gives the schema. Functions, views and defaults may name each other
in any order, so it declares functions with empty bodies first and fills them in later.

## Numbers

On a machine that was busy with other work (load average 46 to 110 on 32 cores):

| What | Rows | Time |
|---|---|---|
| Backup of 4 idle nodes, over TLS | 2.2 million (70 MiB) | 2.7 s |
| Restore into 3 nodes, checksums and row counts included | 5.7 million (183 MiB) | 13.9 s |

One connection carries the whole backup, since a pinned view belongs to one transaction.

## What went wrong

- **Moves ended backups.** A pinned view lives in its primary's memory, and we expected only a failover to
  lose it. But under load the balancer swaps primaries often: on 8 healthy nodes a backup of 5.7 million
  rows had to start again four times.
- **A retried transaction reused its new sequences.** The test that makes one of every object, in one
  message, found a sequence already spent. Its counter was named by a random number, and a second attempt
  draws the same ones. A script that made a table and filled it could have had ids that did not start at 1.
- **A paused node held a backup for ever.** A time limit on statements would also end the honest slow ones. So the
  tools log in anew every 5 s while they wait, and go elsewhere if that gets no answer.
- **The restore would have locked itself out,** by setting the superuser's old password along with the
  other roles, before its loaders had logged in. That now comes last.
