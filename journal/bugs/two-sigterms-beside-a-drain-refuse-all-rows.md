# Two SIGTERMs beside a drain leave every partition refused

Found by a tester of marked disks, marks-5. 0.4 does not have it.

## How it showed
One machine of three was drained. Another got SIGTERM, and the last got it within 20 ms of that one's end. Both kept `log/unwitnessed`, so after a restart every partition was refused until an operator vouched.

## Cause
The first waits a second for its partner in vain, and stays marked. The second has yet to see that the first has ended, and does not wait.

## Fix
None.

## Test
The case `seals/two-sigterms-beside-a-drain-refuse-all-rows.py` is expected to fail.

## Cost
None.
