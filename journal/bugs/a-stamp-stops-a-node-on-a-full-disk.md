# A stamp stopped a node that started on a full disk

## How it showed

A lone node was started on a full file system, with room left in its last segment. It stopped with "could not write manifest.new". Release 0.2 served.

## Cause

Since [overwritten logs](logs-that-are-overwritten-in-place-are-served.md) are noticed, each start saves the manifest, and any failure of that was final.

## Fix

If the disk has no room for the stamp at the start, the node goes on with the manifest that it has.

The stamps that are made while an arbiter is missing still stop the node if they fail. Nothing else shows then that its files have been overwritten, so going on could serve old rows later.

## Test

`a_log_with_room_begins_though_the_disk_has_none_for_a_stamp`, which was seen to fail without the fix. On a full tmpfs the node serves again.

## Cost

None beyond that of the stamps.
