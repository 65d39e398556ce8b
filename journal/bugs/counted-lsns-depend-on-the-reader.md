# LSNs that were counted depended on the reader

## How it showed
Only in development, between tickets and lanes. Stamps could tie, so a slot numbered a generation's commits by counting them.

- A share counted only its own, so a slot that changed shares would have skipped or repeated commits. It did not only because [partitions never filter by share](../tickets.md#attack).
- Once a node had dropped another table's events, the count changed. The same change came again under another LSN, or the slot was invalidated.
- Beyond 65,000 commits in a generation, LSNs repeated.
- With `real_time_order = false`, a commit of over half a million rows overlapped others' LSNs. And for 100 ms after any stamp of the oracle, commits did not follow the time of day, on which their order rests.

## Cause
A position must mean the same to every reader at every time. A count of what one reader has seen cannot.

## Options
| | Against |
|---|---|
| Every share counts all commits | Shares would no longer divide the work, and dropped events still change the count |
| Keep a stub of each dropped commit | A stalled slot would hold memory without bound |
| The oracle gives each ticket a range | A commit must follow the stamps that it has heard of since, which are in others' ranges |
| **Each partition has a lane** | See the costs |

## Fix
A generation is 32,256 spans of 32 timestamps, dealt out by the partition map's own remainders (`feed/lane.rs`). A split divides its parent's lane, which keeps to its half while a change of the catalog is under way.
An LSN again follows from the timestamp alone, and the reader's code is that from before tickets. Positions are exact, so a commit no longer waits for its generation's end, and those of 0.3 need no rounding.

Commits without tickets take the first half of a generation, and the oracle's stamps the second. The oracle's stamps are now commoner, so they are paced like tickets, and requests that waited together share a generation. Otherwise a few thousand a second would outrun the time of day.

## Test
`a_position_means_the_same_in_every_share`, `a_position_means_the_same_once_other_tables_changes_are_dropped` and `without_tickets_commits_follow_clocks_that_agree`. The last two failed before.
The simulator again demands that no two commits share a number, and catches the mutant `lanes`.

## What it costs
- A span has room for 28 events, not 1,021, and each other participant counts for at least four. A bigger commit asks the oracle under its locks, as all did in 0.3.
- A partition has 32,256 / partitions spans in a generation: 252 among 128, but 8 among 4,000. Any more commits wait for another ticket. Partitions from 16,128 on have no lane, and ask the oracle.
- Without tickets, a transaction of over 1,044,478 changes is refused.
