# Half of a standby of two waited to be vouched for

Found by a tester of disks and standbys, marks-6, and by CI.

## How it showed
`promote --without` timed out with every partition refused. No release had it.

## Cause
[The rule for the last of two disks](forget-can-hide-an-old-disk.md) took the promoted node for one that had restarted, and whose partner was forgotten.

## Fix
A process that has just been promoted vouches for its disk, since the new cluster has no later history.

## Test
`a_standby_of_two_is_promoted_without_one`, which failed.

## Cost
A node that crashes between that promotion and its first recovery must still be vouched for.
