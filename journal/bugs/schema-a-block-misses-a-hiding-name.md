# An open transaction read two tables under one name

## How it showed
Between two statements of a block, a new table in an earlier schema of its `search_path` hid the one that it had read. It read both, and committed. It could likewise see an object absent and then present in the system catalogs, and commit work that a `SECURITY DEFINER` function or a view had done with a right that its owner had since lost.

## Cause
Each step goes by the latest schema. Only the views, routines and types that a block had used, and the rights of its session's role, were validated against that.

## Fix
A block also keeps the objects that it has named, each search path that it has gone by, and every role whose rights it has used (`execute/uses.rs`, `names.rs`). It fails with `40001` if one of those names comes to mean something else.

It keeps each part of a plan that reads only the system catalogs, and each call such as `to_regclass` (`catalog_reads.rs`). After another transaction's change these are run under the old schema and the new, and must give the same rows. A block that has written does that once more as it commits; one that changes the catalog does so after it has its turn among the changes.

A statement that could not be planned is kept too, and must fail in the same way. All this outlasts `ROLLBACK TO`, as locks do.

Three gaps in this were [closed later](schema-a-block-forgets-what-it-has-read.md).

## Test
`an_open_transaction_never_sees_two_objects_under_one_name`, `what_an_open_transaction_has_read_stays_read_when_it_goes_back_to_a_savepoint`, `an_open_transaction_fails_if_and_only_if_what_it_has_read_of_the_catalogs_changes` and `an_open_transaction_cannot_commit_what_it_did_with_a_right_that_an_owner_has_lost`, in `engine`; `two_changes_do_not_both_commit_if_each_has_read_that_the_other_is_absent`, in `schema_changes`. All failed without the fix.

## Cost
A few more definers in each message of a block, and one more step to commit a block that has read the catalogs and written. Not measured. More blocks get `40001`, some needlessly: it is not known which names were written without their schemas, or which built-in functions were called, so a new function with a built-in's name fails every block that has its schema on the path. So does any change of schema, for a block that has kept a mebibyte of catalog reads.

## What did not work
Every block now has its names checked as it commits, and at first a split made that fail, since a split counted as redefining everything. A primary now remembers its splits apart, and a partition that is newer than the block's last step does not coordinate its commit.
