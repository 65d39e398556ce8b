# A lone node took a damaged tail for the end of its log

## How it showed

A zeroed last segment lost 111 of 300 acknowledged rows, and nothing was said. From reading: a new node's directory was not synced into its parent.

## Cause

Only a later group showed that a bad one had been synced.

## Fix

After a group with records that go to no other disk, the log writes and syncs its *seal*, a file with the number of groups. Only then do they count. A log that ends before its seal is damaged.
The parents of a new data directory are synced.

## Test

`a_sealed_log_takes_no_damage_for_its_end` in the log's tests, and `a_lone_node_does_not_take_a_damaged_tail_for_the_end_of_its_log` in `restarts.rs`, which was seen to fail without the fix. The sync of the parents has no test.

## Cost

A cluster on one machine has two fsyncs in a row for each group commit; not measured. Others have none. The previous release ignores the file.
