# A wiped seal hid a wiped tail

## How it showed

The end of a lone node's last segment and its [seal](a-damaged-seal-hides-a-damaged-tail.md) were both zeroed. It served without the last acknowledged row.

## Cause

The seal had one slot. A power cut that tore it left the same files as that damage did to a longer log.

## Fix

The seal has two slots, in blocks of their own, which are written in turn. It is created by a rename. So a power cut leaves one slot valid, and tears the other only once a later group is on the disk.
A seal with no valid slot is damage, and so is a bad slot beside a log that goes no further than the good one says. The seal of another log, which 0.2 leaves behind as it sets one aside, is ignored.

A seal that is deleted or put back is [another matter](a-deleted-seal-hides-a-wiped-tail.md).
A group between the two slots that needed no seal was [another bug](a-wiped-slot-hides-a-wiped-tail.md).

## Test

`a_torn_seal_is_told_from_one_that_was_wiped_with_the_last_group`, which was seen to fail without the fix, and `a_seal_of_one_slot_or_of_another_log_is_no_damage`.
Forty kills of a lone node under load gave no false alarm, nor did changes between 0.2 and builds with one slot and two. No real power cut was tried.

## Cost

Format: the file has 4,136 bytes instead of 40. Release 0.2 ignores it, and a valid seal of one slot is still read. A commit has as many syncs as before, and a start one more.
Availability: damage to the seal alone, unless just to its later slot, now counts as damage to the log. A lone node then waits for an operator.
