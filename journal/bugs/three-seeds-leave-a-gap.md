# Three seeds left a gap in the archive

Found by the simulator, seeds 800055000922, 801055000753 and 808055000513, of about 12,000 with an archive.

## How it showed
The archive lacked three or four records of one partition, amid many short faults and lost disks.

## Cause
A new replica is sent the records that the archive lacks before its rows, and logs each once. A checkpoint while it awaited the rows left those records out, and the log was then trimmed.
The next copy sent them again, but they were still in memory, so they were not logged. A restart lost them. That was a gap if the replica then came to lead.

## Fix
Such a checkpoint logs them. It does so in one turn, like the tail: paced, the last of them could follow the rows in the log, and a replay takes none once it has the rows.

## Test
A gap needs several more faults, so the simulator now checks the cause after each turn: a complete replica has all records after its mark.
That catches the mutant `archive-checkpoint-without-rows` in seed 800000000427. The three seeds are `seeds_that_once_left_a_gap_in_the_archive_leave_none`.

The check first failed in 20 seeds of 87. A replica may have freed records by a mark that is later than the one in its rows, as after a rollback. So it excuses those that the archive has, and then none of the 20 fails.

## Cost
One larger write, in a checkpoint that is rare.

## A second cause, which only the check found
It failed in 8 of the next 6,000 seeds, none of which had got as far as a gap. A replica asks for rows, and names the record at which its log begins. It was sent the archive's records up to that one.
If it had begun its log again at a later record meanwhile, it still took the rows, and lacked the records between. Now they are sent up to the snapshot's own record, and the replica ignores those that its log has.
The mutant is `archive-snapshot-reach`.

## And a third
Seed 801000001289 then failed the check, as the only one of 4,000. Beside a slow link, those records went through a relay, while the snapshot's chunks went directly. The last chunk overtook some, and a complete replica takes none.
Now they take the same way. It is too rare for a mutant that seeds would catch in time.
