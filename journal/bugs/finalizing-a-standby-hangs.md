# `cluster finalize` hung on a standby

Found by a tester of upgrades, fifth-1.

## How it showed
It waited until its timeout for partitions that "lack a copy".

## Cause
It waits for a whole cluster, which a standby never is.

## Fix
It is refused, and names any node that has yet to be upgraded.

## Test
The last steps of `a_restored_or_promoted…` in `upgrade/archives.rs`. The find's own script failed without the fix; this test was not run so.

## Cost
None.
