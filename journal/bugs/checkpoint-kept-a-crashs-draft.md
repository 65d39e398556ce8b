# `CHECKPOINT` overlooked files that a crash had left

## How it showed

Found by a tester of storage, storage-4 of 0.6. After a kill during a compaction, `log/thinned` kept deleted names through every `CHECKPOINT`.

## Cause

Only the next compaction deleted that draft. Nothing listed the places where a node can put rows.

## Fix

`server/src/node/process/row_files.rs` lists them. Opening a log deletes the draft. `CHECKPOINT` deletes a damaged log that every partition has outlived.
It names the other old logs in a warning and leaves them, since each may be all that is left of some commits.

## Test

`encryption::erasure::what_a_crash_has_left…` and `a_damaged_log_goes…`.

## Cost

None.
