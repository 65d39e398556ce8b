# A partition got no arbiter while its planned move had no room

Found by a tester of recovery, recovery-2 of 0.6.

## How it showed
Two machines got a third with less memory. Five of twelve partitions stayed without an arbiter, and nothing mentioned room.

## Cause
A detour could only replace a role. The only way to gain one was the planned move, which did not fit, and so was not even counted as wanted. A first backup had the same gap.

## Fix
A detour now also adds an arbiter, or a backup on any node that has room. A move that would add a role counts as wanted, and the commands say that it has no room.

## Test
`a_new_machine_that_has_no_room_for_rows_is_still_made_the_arbiter` and `a_backup_goes_to_whichever_new_machine_has_room`, both seen to fail.

## Cost
None.
