# A backup exited with 0, though its rows could not be loaded

## How it showed

A `regproc` of an overloaded function, a `regtype` of a temporary type, or a `timestamp(0)` rounded past the last instant failed to load, and
took its batch of rows with it. A `regclass` in a composite value or a partition's bound came back as another object. A generated column of
its own table's row type, or a view with `ROW(…)::t` after `t` had grown, could not be made. With `--database`, one such object stopped all the rest.

## Cause

Only the schema was rehearsed. The check for lost owners counted the rehearsal's own databases.

## Fix

`backup` and `restore --check` load the rows of every table that has an unusual type or a generated column, a batch at a time, and roll them back.
A restore halves a refused batch until only the bad rows are left. The `reg` types are saved so that they can be read, the timestamp is an
error, and the missing fields of the `ROW` are NULL. The composite, the bound and the generated column are refused with 0A000.

## Test

Cases of `awkward_schemas_come_back_with_the_same_answers`, in `backup`.
`a_row_that_cannot_be_loaded_is_foreseen_and_takes_no_other_with_it` and `the_rest_of_a_single_database_is_restored_too`, there too.

## Cost

`backup` loads those tables once, on one thread of its own machine, after its snapshot has ended. Keys are compared only within a batch.

## What failed

The schema's time is still quadratic: 2, 9 and 40 s of CPU for 50, 100 and 200 tables in a debug build. Each statement encodes and compares the
whole schema (`tables_altered_by`, `changes_to`), in a cluster as in the rehearsal. That was left alone.
