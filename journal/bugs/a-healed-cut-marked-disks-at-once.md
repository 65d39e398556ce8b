# A cut that healed marked both disks at once

Found by the simulator, seed 805973152508, and traced by a tester of the known bugs, listed-16 of 0.6.

## How it showed
A primary was out of touch with both its other nodes. Its backup answered again 0.3 s before a power cut, and the partition then waited for an operator, with all disks intact.

## Cause
The 0.7 s that a replica may go without a witness also ran while it could commit nothing. So the mark was due the moment that its partner was back.

## Fix
That time begins again for as long as the partition cannot go on.

## Test
`a_time_in_which_nothing_could_commit_does_not_count_towards_a_mark`, seen to fail.

## Cost
None.
