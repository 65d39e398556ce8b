# Old files that were put into two existing logs were served

## How it showed

As when [two directories are put back](two-directories-that-are-put-back-serve-old-rows.md), but the old files were copied into each node's existing `log`, as `rsync`, `tar` or `cp` would. Old rows were served.

## Cause

Only the directory's identity was recorded, and that had not changed.

## Fix

The log's manifest ends with a *stamp*: a checksum of when it and each listed segment were born, and of when it was written. If the files no longer match it, the node counts as put back.
It notes that in `place` before it opens the log, which stamps the files anew. So a restart hides nothing, and deleting `place` still vouches for the copy.

Where there are no times of birth, as on ext3 or older XFS, the stamp sums up the inodes' numbers and generations. A reviewer of the known issues asked for that (listed-6).
Two of its four bytes then tell its kind, so that a change of kernel raises no false alarm, and one such copy in 65,536 passes. The test is `copies_are_refused_where_files_have_generations_but_no_times_of_birth`.

**What is left.** Any copy into `log` on a file system that tells neither, such as NFS, passes for a snapshot, and so does one of files from before `cluster finalize`.
Files that are [overwritten in place](logs-that-are-overwritten-in-place-are-served.md) did too.
A node can see that its file system tells neither. But it can never rule out a snapshot either, which has the same bytes and needs the same two faults. Waiting would only refuse every power cut there.

## Test

`copies_that_are_put_into_two_existing_logs_are_refused_but_a_change_of_mode_is_no_copy`. It was seen to fail without the fix. The case `two-old-disks-on-three-machines` served old rows from such copies, and now has to void the stamp to imitate a snapshot.

## Cost

Four bytes in the manifest, since cluster version 3. One `stat` for each segment when the manifest is saved, off the path of commits.
Availability: `touch` on the manifests of two nodes at once has their partitions refused until an operator vouches for one.

## What failed

The only trace of an overwrite in place that restores the times is the inodes' time of change. But `chown`, `chmod`, a hard link or a new security label sets that too, and systemd may change the owner of a service's
directory as it starts. Intact disks would be refused after a power cut, so that was not built.
It was wrong that nothing else could tell: a manifest that has been replaced since the copy has another birth.
