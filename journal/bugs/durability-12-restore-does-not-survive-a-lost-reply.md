# `restore` did not survive a lost reply

## How it showed

If a node died between a commit and its answer, the statement was sent again: the schema clashed, or a table without a key got its rows
twice.

## Cause

Only a duplicate key told that a step had committed.

## Fix

Each transaction inserts its number into a table of the restore's own, which is dropped at the end.

## Test

`a_restore_survives_a_lost_reply`, in `backup`. It failed without the fix.

## Cost

Two more round trips and one more row for each batch of 512 KiB. Not measured.
