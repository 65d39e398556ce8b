# A function that had been replaced looped for ever on newer rows

## How it showed

One transaction replaced a function and changed the row that the function expects. A call that was under way, outside a block, read the new row
by the old definition. It looped with its locks until `statement_timeout`, though it ends in every serial order. In 0.2 it ended.

## Cause

A redefinition waits for nobody. Whether a job had gone by an old definition was checked only at the end of its piece, or at its commit.
The [checks of a job that pauses](isolation-1-a-torn-read-loops-for-ever.md) covered only its locks. Nothing wrong could commit.

## Fix

A job makes the same check at every pause (`txn/long_runs.rs`), and so does a last agent's run.

## Test

`a_job_that_goes_by_an_old_definition_does_not_loop_for_ever`, in `transaction/src/tests/hot_rows.rs`, fails without the fix.

## Cost

One look at the branch for each pause, which was not measured. Such a job was always refused in the end.

It also [failed blocks that call many functions](schema-many-replaced-functions-fail-a-block.md), until that was mended.

## What failed

Checking a snapshot's job too refused it for ever, as `tests/seeds.rs` showed. A snapshot goes by the definitions of its cut, so it is left out.
