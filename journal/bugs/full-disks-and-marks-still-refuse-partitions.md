# Full disks and old marks still keep partitions from serving

Found by a tester of the fixes for marks and full disks, seals-1 to seals-3.

## How it showed
1. A node that was rebuilt under bulk updates filled its disk of 300 or 400 MiB with its own log, and waited for good, in 4 of 9 runs. With 1 GiB it recovered.
2. Two marked nodes crashed, went back to 0.4 and served. After the next upgrade every partition was refused.
3. With the third machine drained, a node that got SIGTERM on a full disk left no seal, and exited with 0. Its partitions were then refused.

## Cause
By reading:

1. `on_chunk` logs rows though the log is full, and compaction keeps all that follows an unfinished copy.
2. 0.4 leaves `log/unwitnessed` alone, and that names no epoch that would show it to be stale.
3. `seal_and_exit` ignores that `awaiting-third-machine` could not be written.

## Fix
None has been tried.

## Test
The cases in `tests/known-issues/cases/seals` show them.

## Cost
None.
