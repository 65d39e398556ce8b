# A deferred trigger was given part of a row

## How it showed

A transaction updated a row that has a deferred constraint trigger. Before it committed, it or another session replaced the trigger's
function. The new function saw NULL in each column that the old one did not read, and after an addition the old value in `NEW` too.
What it wrote from those was committed.

## Cause

An update by key decodes only the columns that its triggers read, and keeps its escrow lock if they read no column that it adds to.
That is decided when the update is planned, but a deferred trigger's function is looked up at the commit.

## Fix

A `DEFERRABLE` trigger counts as reading every column.

## Test

The end of `sql/deferred.slt`. The same statements logged `(,,100)` for both rows without the fix.

## Cost

Additions to a table with a `DEFERRABLE` trigger on `UPDATE` take an exclusive lock, as they already did if it read the counter.
So blocks queue for a hot row, and those that take two in opposite orders deadlock, as in PostgreSQL. `UPDATE OF` other columns avoids it.

Commits in 2 s, by 16 clients of three nodes, with a trigger that reads only the key. One run each, of a test build with the fix on a crowded machine, so only the ratios count.

| Each transaction adds to | `NOT DEFERRABLE`, which is how both were locked before | `INITIALLY DEFERRED` |
|---|---|---|
| One row, in one message | 7,920 | 8,060 |
| One row, in a block of three messages | 3,318 | **602** |
| Two rows in either order, in a block | 2,296 | **202**, and as many `40P01` |

Before the fix the deferred trigger had 71% and 91% of the other's commits in those blocks, and no errors.

So promise 53 is missed for such blocks, which `tests/known-issues/cases/a-deferred-trigger-makes-additions-queue.py` shows.
Transactions that are sent whole still commit at the hot row: 545 of 600 that also wrote another shard did, and 547 before the fix.
