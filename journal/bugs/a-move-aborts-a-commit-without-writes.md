# A move aborted a block that had undone its writes

## How it showed

A block wrote, rolled back to a savepoint, and committed just as its partition moved. It got 40001, though a move is to cost only a wait (seed 100000000092, as it then was).

## Cause

Such a commit gives up its branch, and then waits for the backup to confirm its reads. The move saw no branch and went ahead. The next primary found neither locks nor a record.

## Fix

A move also waits for the partition's barriers, for at most the time of a commit and 30 ms.

## Test

`a_move_waits_for_a_commit_without_writes_to_be_confirmed`, which was seen to fail without the fix.

## Cost

A partition that is about to move turns work away for about a round trip longer.
