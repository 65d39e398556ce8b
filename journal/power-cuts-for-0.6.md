# Real power cuts, with cold files and encryption

## The question

It was written down before any machine was borrowed. Cold files, the archive's backlog files and the encrypted log all change what is synced, and in which order.
A killed process keeps its page cache, so one machine cannot show a missing sync. Do the promises hold when six machines lose what they have not synced?

## With every row cold

Commit `26b67543`, optimised without LTO, ran on six machines of four cores in three zones. The nodes had `--cold-rows tiny --key-file --no-direct-io`, split counters, and a checkpoint every 4 MiB.
They archived, encrypted, to MinIO on a seventh machine. From there the checker ran eleven kinds of work for 230 s, the feed, expiry and index builds among them.

The power was cut 11 times: once for one machine, twice for a zone, and eight times for all. One cut came 4 s after a restart of all, and one while a zone was cut off.
MinIO was frozen for 70 s, and three of the cuts fell in that time. As a control, each machine wrote a file without a sync before the first cut of all. All six lost its contents.

**Every promise held, and no node panicked.** The main load had 39,658 acknowledged transactions. Of 1,722 with an unknown outcome, 9 had committed, and the others left no trace. The feed gave 66,648 commits.

The archive had no gap. After one more cut of all, it was restored into six empty nodes, and all 32 tables had the same rows. For one table of 200 empty columns, only the key was compared.

Three things were not as they should be.

- One node logged that no node had a sound copy, 16 times in a second, as it archived files. No row was missing, in the cluster or in the restore.
- The cluster was whole only 6.5 minutes after the last cut. Each node had up to 27,000 files of a few rows each, and a new replica fetched 25 to 200 of them a second. The restore took four minutes, probably for the same reason.
- **Our mistake:** the start script took a node that had not yet been reaped for a running one. So two machines missed one start each, and stayed off until the next.

It is one run, with no TLS or direct I/O, and these cuts tear no block. Waits were not judged. It took 8.6 core-hours.

## With the default settings

The trial was repeated at `b0de5a0b`, with LTO and without cold rows. The log and the archive were still encrypted. There were 48 partitions, and the checker ran 20 kinds of work for 215 s.
The 11 cuts were the same, and MinIO was frozen for 75 s. Every node was started after each cut, and all six lost the control file or its contents.

**Every promise held, and no node panicked or logged an error.** The main load had 50,461 acknowledged transactions. Of 1,692 with an unknown outcome, 6 had committed. The feed gave 118,000 commits.
The cluster was whole when first asked, and the archive had no gap. A restore took 6 s, and all 41 tables had the same rows.

No backlog file was left at the end, and nobody looked whether the outage had written any. It is one run, and took 2.9 core-hours.
