# `cluster wait` missed a commit that was answered directly

## How it showed

At `51c15125`, seed 5420000046 served old rows. It committed a receipt, waited as `cluster wait` does, and then lost both disks of that partition, which must then be refused.

## Cause

The wait notes how far each primary's log is durable, and ends when the arbiters know that much. But a backup may now tell a client directly that it has a record,
and the client can hear that before the primary does. So the position that was noted lay before an acknowledged commit. The window is one hop, or as long as the backup's link to the primary is late.

## Fix

A primary's status gives the end of its log. All of that becomes durable, or a later epoch does. Asking the backup too would have changed the status's format.

## Test

`what_has_arrived_directly_is_not_witnessed_until_the_arbiter_knows_of_it`, in `replication/tests/versions/direct.rs`. It was seen to fail.

## Cost

The wait may take one more report to the arbiter, which is 0.3 s.
