# A lockout ended when all nodes restarted

## How it showed

Found by a tester of the listed limits, listed-14 of 0.6. A role that was locked for 30 minutes logged in at once.

## Cause

The failures were only in the nodes' memory.

## Fix

They are a row of the system partition. So they also reach a successor that was cut off, an archive and a standby.

## Test

`logins::lockout::failures_a_lock_and_its_lifting_each_outlast_an_outage_of_all_nodes`.

## Cost

One write for each failure that counts, and none once the role is locked. It needs `cluster finalize`.
