# A newcomer follows the manual

A reader who knew only PostgreSQL followed the manual of 0.6, without the source. The question was whether the pages alone lead to a secured and monitored cluster, a restore and an upgrade.

## What was run

Each step ran once, with a debug build, on one busy machine. Three loopback addresses stood for three machines in three zones, and the archive was a directory.
Nodes ran by the unit's command line, and not under systemd. The package was tried only by `packaging/test`. `make demo` and the builds were not run.

| Step | Result |
|---|---|
| The first table, a killed node, growing and shrinking | As written |
| Certificates and their renewal, a password, roles, rules for logins, a named token and its withdrawal, encryption, a new key, the audit log | Stuck once |
| Prometheus with the packaged rules | `ShardlineNodeDown` fired, five minutes after it was pending. No Alertmanager was run |
| The archive, a mistaken `DELETE`, and a restore of the table and of the cluster | All 1,000 rows came back, both ways |
| One-off backups, in the clear and encrypted, and a restore of the first | One missing step |
| From 0.5, node by node, and finalize, at 100 payments a second | None of 7,057 failed, and the money added up |
| A planned restart of each zone, and `--prepare`, at that rate | None of 4,506 failed, and the money added up |
| The SQL of the pages on expiry, the change feed and migrating, with PostgreSQL 15 | All of it ran |
| The example of sizing | The arithmetic is right |

## Where the pages failed

The reader never needed the source to go on, but was stuck in one place.

- **A cluster that starts with the example's rules for logins lets nobody in.** The superuser has no password yet, and the rules demand one. The cure was only under "If you lose the superuser's password".
- No page named the databases of a new cluster, so an application's first `psql` failed.
- `backup --to` needs its directory's parent to exist.
- Making or dropping a slot, as the example of `pg_recvlogical` does, pauses expiry. The example did not say so.
- The query for paused tables shows nothing until the next sweep.
- The checklist said to stop a node to see an alert, but not that this takes five minutes. Nor did it say where to get a load.
- *Partition 0*, *the system partition*, *vouch* and *volume* were not defined, and *shard* had two meanings.
- Two pages still had remains of the spare thread for scans.

Those pages are corrected. The installation page also says how to practise on one machine.

## What the console showed

It was tried in Chromium, on five nodes of 256 MiB. These remain:

- At the very edge of the memory limit, the judgment flips. In two of eight samples, 2 s apart, the banner was green while about nine inserts in ten were refused.
  Nothing warns of a node that is just under the limit.
- A lock wait of over 5 s comes before a dead node in the list of problems, and its healthy nodes are as red as the dead one. Both problems are named at the top of the page.
- The list of lock waits was missing for a few seconds after a node was killed, in both of two tries.
- A node that had just restarted said briefly that the cluster had no archive.
