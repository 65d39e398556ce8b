# An open transaction forgot some of what it had read of the schema

## How it showed
1. A function or a change of schema in a block found a table missing. Another made it, and the block then read it and committed. So it went with `DROP TABLE IF EXISTS`, with a right that was refused and then granted, and with catalog reads by a function that ran in a partition.
2. The same happened after any read of the schema, if `ROLLBACK TO` also undid a change of schema.
3. A block that had read the catalogs and written rows could commit after a change that came behind its last step.

## Cause
1. Only a client's own statement that could not be planned [was kept](schema-a-block-misses-a-hiding-name.md).
2. The reads were compared with the schema of the last step, which had the undone change in it. So they were dropped.
3. No partition can repeat a catalog read, and the commit checked nothing in its place.

## Fix
1. An error or notice that something is missing, or exists already, is kept by the names in it (`Run::note_error`). What bears those names must stay the same, in the namespaces that are on the path or in the statement. After any other error that comes of the schema, or a read of it in a partition, the block counts as having read all of it.
2. The reads always outlast `ROLLBACK TO`. They are compared under the last step's committed catalog, with the changes that the block has now.
3. The last step validates the reads, and from there to the commit the block relies on `Definer::Anything`. To spare it needless aborts, its commit takes a shared lock on the catalog's version at its coordinator, and validates what has come meanwhile (`Interactive::hold_catalog`). Safety does not rest on that lock.

## Test
In `engine`, in that order: `an_open_transaction_remembers_what_a_function_or_a_change_of_schema_has_found_missing`, `what_an_open_transaction_has_read_stays_read_when_a_savepoint_undoes_its_change_of_schema` and `a_catalog_read_holds_from_the_last_step_to_the_commit`. All failed without the fix. `a_commit_that_holds_the_catalog_fails_only_for_a_change_of_what_it_has_used` tests the lock.
The simulator's blocks keep a definition until they commit, and hold the catalog, in the seeds of the catalog and of cuts. The mutants are `kept-definitions` and `held-catalog-validated`.

## Cost
More blocks get `40001`, some needlessly. Any change of schema fails one that counts as having read everything. One that has read the catalogs and written rows takes one more round trip to commit, and a change of the catalog waits for the rest of that commit.

## What did not work
Without the lock, 5 of 32 such blocks got `40001` beside migrations of other schemas.
