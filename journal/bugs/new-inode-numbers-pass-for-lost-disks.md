# New inode numbers passed for lost disks

## How it showed

Found by reading. Some file systems, such as an overlay across two others, number their inodes anew at each mount. Two machines that rebooted on one were refused until an operator stepped in, though their disks were intact.

## Cause

A log whose inode or time of birth had changed counted as [put back](two-directories-that-are-put-back-serve-old-rows.md). So did one on a kernel that had begun or ceased to tell that time.

## Fix

The time of birth decides, since no copy keeps it. The inode does only where that time is unknown.

## Test

`new_inode_numbers_alone_make_no_copy`, which edits the recorded number, and was seen to fail without the fix.

## Cost

None. A file system that keeps neither still makes each reboot a copy.
