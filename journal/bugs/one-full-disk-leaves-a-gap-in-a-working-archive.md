# One full disk left a gap in an archive whose store worked

Found by a tester of the operator's tools, tools-1 of 0.7. No release had it.

## How it showed
Other files filled one disk of four. That node dropped the records that it had yet to ship, at every tick, and the archive had a gap.

## Cause
A backlog [may take only a part of the log's room](an-outage-fills-every-disk.md). On a full disk with a small log that room is nothing, so the last second's records were too many.

## Fix
While the store is not away, 16 MiB are always kept, and more than the room for 10 s. Writers wait meanwhile, so the backlog falls.

## Test
`a_disk_that_other_files_fill_costs_no_records_that_the_store_is_taking`.

## Cost
None was found.
