# A short outage leaves a gap on a disk of the least advised size

Found by a tester of failures, failures-10. It came with [the fix for full disks](an-outage-fills-every-disk.md).

## How it showed
With 225 MiB of rows on 1 GiB, 120 MB of updates in an outage left a gap. The disks were half empty.

## Cause
Once the rows passed a fifth of the disk, nothing was spilled, and records were dropped at a 32nd of the disk. That is where writers should wait for a slow store, and not the safe bound.

## Fix
The disk makes a node drop records only at `RoomInLog::most`.

Also tried: to let files take a third of what lies between four and five times the rows. The case passed, but only since it counts the drops from memory.
The log's overhead left that disk barely four times its rows. So a few MB of files made the node refuse inserts, and drop those files.

## Test
`a_short_outage_leaves_no_gap_on_a_tight_disk`.

## Cost
In a long outage the log comes nearer to filling a small disk.
