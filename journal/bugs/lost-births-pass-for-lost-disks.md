# Lost times of birth passed for lost disks

## How it showed

From reading. Until a fix of 2025, Linux's Btrfs did not put a file's time of birth in its log of fsyncs, so a power cut could reset that of a new file. A busy node always has a new manifest.
With `statx` made to answer zero for two of three nodes' manifests, both counted as put back, and intact data was refused after an outage.

## Cause

The [stamp](old-files-in-an-existing-log-are-served.md) took zero for a time. `place` already took it for none.

## Fix

Files of which one has a time of zero have no stamp, as on a file system that tells no births.

## Test

`a_birth_that_the_file_system_has_lost_gives_no_stamp`. With the same `statx` the cluster now serves. No such kernel was at hand, and one that left another value than zero would still need an operator to vouch.

## Cost

Files that are copied into such a log go unnoticed until the file that lost its birth is gone.
