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

The first run was probably too small for its growing ledger: the survivors of a kill then have over a quarter of their disks in rows. That was not confirmed. The second has the sizes that are now the defaults, and a window over a fifth of the rows.
The node that is never killed went from 294 to 427 MiB in it. One that had been restarted ended with 429, so that growth is no sign of a leak.

## Cost
None.

## What is left
No heap profile was taken. In the first run 19% of payments took over 200 ms, and up to 4 s, where 1.8% did in the second. That is not traced.
