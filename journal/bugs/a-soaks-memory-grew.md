# A soak's memory grew

Found by a reviewer of the journal, listed-42.

## How it showed
An earlier soak's nodes went from 410 to 535 MB, which was never traced.

## What was tried
`tests/soak` runs payments, bulk writes of 20 MB and reports on four nodes. It kills one about every minute, and empties every third victim's disk. Both runs took 30 minutes, with a release build of `fb696cc6` on a crowded host.

| Payments a second | Limits of memory, disk | Peaks | Verdict |
|--:|---|---|---|
| 500 | 700, 1,024 MiB | 595, 647 | Failed. 681 payments got 53100, and the window report and the check of the books got 53200 |
| 300 | 1,100, 1,536 MiB | 541, 584 | Passed. None of 540,323 payments failed, and the books were right |

The first run was probably too small for its growing ledger: the survivors of a kill then have over a quarter of their disks in rows. That was not confirmed. The second also had a window over only a fifth of the rows.
The node that is never killed went from 294 to 427 MiB in it. One that had been restarted ended with 429, so that growth is no sign of a leak.

## The first settings again
Nothing had shown them to be wrong, so they are the defaults again. With them, a release build from just before cluster version 5 passed 30 minutes: peaks of 587 and 609 MiB, and none of 899,283 payments failed.

- Only one of 693 window reports succeeded, and 133 other statements got 53200. The window [fetched every column](a-window-fetches-every-column.md).
- 24% of payments took over 200 ms. The host's load was 50 to 200 on 32 cores, and partitions were failed over for slowness 101 times in the first 17 minutes.
  In runs of 40 s without kills, the p99 was 16 ms for payments alone, 44 beside the bulk writes, and 96 beside the sums and joins.

A debug build with the window's fix passed 18 minutes, with peaks of 506 and 605 MiB. No report was refused, and 9 bulk writes got 53200. 5% of payments took over 200 ms, and the best minute's p99 was 25 ms.

## Cost
None.

## What is left
The 53100 did not come back, and no node called its disk nearly full, so its cause is still a guess. The long waits have not been measured on a quiet host. No heap profile was taken.
