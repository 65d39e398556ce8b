# Open: three seeds leave a gap in the archive

Found by the simulator, seeds 800055000922, 801055000753 and 808055000513, of about 12,000 with an archive.

## How it shows
The archive lacks some records of one partition. In the last two, which were looked at, those are three or four, amid many short faults and lost disks.

## Cause
Not traced. The first fails at dbdc9d0b too. The others pass there, but any change alters a seed's draws.

## Fix
None has been tried, so there is no cost.

## Test
In `tests/known-issues/cases`: `slow-some-seeds-stall-or-leave-a-gap.py`.
