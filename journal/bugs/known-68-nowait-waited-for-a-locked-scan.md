# Open: `NOWAIT` waits for a locked scan

A part of known-68 of 0.6.

## How it showed
A block had locked a table's rows by a scan. Another's `FOR UPDATE NOWAIT` on that table waited until the block ended.

## Cause
In the partitions where the scan had found no row, its lock was only a reader's, which `NOWAIT` waits for. The others failed at once, but a statement's error waits for all its partitions.

## Tried, and undone
In c97eaf41 a partition where `NOWAIT` met a row lock told the attempt's node, which had the others stop waiting for readers.
A tester of the fixes (last-2) showed that this went on after a function had handled the `55P03`. Its next `NOWAIT` then failed for a row that had only a plain reader, so it called a free purse busy.
A wrong answer is worse than a wait. A sound form must name the statement that has failed, and call off only that one's waits.
`a_handled_nowait_does_not_fail_the_next` keeps that from coming back.

## `ROLLBACK TO`
That part is open too. The update has read the row, and its client may have acted on that, as on `UPDATE 1`. So the row keeps a shared lock.
A block that has written nothing else trades that for a snapshot. One that has written would no longer lock in two phases.
