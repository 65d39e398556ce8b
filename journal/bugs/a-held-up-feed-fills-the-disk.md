# A feed that an unavailable partition held up filled a disk

Found by a tester of the operator's tools, standby-4.

## How it showed
With two of six nodes down, updates of a published table filled a third node's disk of 1 GiB in 15 s.

## Cause
The disk's room bounded only the dropping of events, which is forbidden while the feed is held up. Writers still went by `--max-feed-bytes`.

## Fix
There is one limit again, which the disk lowers to a 24th of the log's room (`Feed::set_log_room`). It was an eighth, but writers may take events to three times their limit, and backups double that.

## Test
`limits::writers_of_events_go_by_the_disks_room_too` was seen to fail.

## Cost
On a disk of under three times the memory limit, slots are lost sooner, and a published transaction may be less large: about 20 MB on each node, for a disk of 1 GiB.
