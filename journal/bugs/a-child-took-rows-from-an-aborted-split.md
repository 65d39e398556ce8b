# A child took rows from an aborted split

## How it showed

By reading; no seed has reached it.

## Cause

A child took an import from any try that had a branch there. A repeated first step gives an aborted try a branch again, which waits for the next try's lock.
If that try's first import was late too, its old rows went over those that the next had copied, and were committed with them.

## Fix

The branch must hold the child's lock. Nothing else was tried.

## Test

`splits::a_child_takes_no_rows_from_an_earlier_try`, with the mutant `import-under-lock`.

## Cost

A look at one lock for each chunk.
