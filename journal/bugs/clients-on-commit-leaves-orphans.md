# `ON COMMIT DELETE ROWS` left orphans

## How it showed

A temporary table kept rows that referred to one which the commit had emptied.

## Cause

The commit emptied tables without looking at their foreign keys.

## Fix

As in PostgreSQL, a commit gets `0A000` if such a table is referred to by one that is not emptied too.
At first that missed a partition with the clause, whose parent was referred to.

## Test

`protocol/discard_temp.txt`, recorded from PostgreSQL.

## Cost

Such a pair of tables can no longer be made.
