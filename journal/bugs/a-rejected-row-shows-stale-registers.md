# A row that a filter had rejected was returned, with another statement's value

## How it showed

`SELECT x FROM f(1) x WHERE x > 50` returned a row although `f` gave 10. It held NULL, or an integer that an earlier statement on that shard had selected.
In a function, the same query set `FOUND`. No release had this.

## Cause

The machine has one count of rows, which a statement sets to 0 as it starts and to 1 once its row has passed every filter. A plain function runs in its caller's machine, and left its own last statement's count there.
The filter then jumped past the instructions that fill the result. Pooled registers keep their integers, whichever role's they were.

## Fix

A call saves and restores the count, as it does the registers. Clearing the pooled registers would have hidden the value and kept the row.
The machine's key needs no saving: a statement that calls a function which reads rows, and has a key of its own, runs under a snapshot, in the general operators.

## Test

`sql/tests/engine/scripts/compiled.txt`, which was seen to fail without the fix.

## Cost

One word copied twice in each call.
