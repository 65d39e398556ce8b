# Catching up by the log blocked a slow link

## How it showed

A node that came back was sent a megabyte of records at once. At a tenth of a megabit that blocked its link for 80 s. The nodes then kept finding each other slow, and partitions did not move back.

## Cause

Every follower had a window of 2 MB, whatever the link.

## Fix

A learner's window starts at 512 bytes. It doubles with each round trip, unless that took 50 ms more than the fastest one and the learner is gaining on the primary.

A backup is not paced, since commits wait for it. Nor is one record cut up: it takes as long on the link as it did when it was written.

## Test

`and_one_that_catches_up_by_the_log_does_not_block_such_a_link`, which was seen to fail without the fix. The longest queue in it went from 1 MB to 17 kB. `a_learner_whose_disk_has_slowed_is_sent_more_until_it_gains`.

## Cost

A planned move takes up to twelve more round trips to reach the full window. Not measured.

The window never shrinks: that would take a disk that has become slow for a queue, and a learner under load might then never catch up.
