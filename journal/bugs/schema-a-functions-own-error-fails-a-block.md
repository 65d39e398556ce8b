# A block failed for any change of schema after a function's own error

## How it showed
A function did `RAISE insufficient_privilege`, or could not plan the statement of an `EXECUTE`, and the block went on. Any change of schema then gave it `40001`.
And a block whose `SELECT FROM u, v` had missed `u` could go on after another had made `u`.

## Cause
[Such errors counted](schema-a-block-forgets-what-it-has-read.md) as reads of the whole schema. A statement that could not be planned had only to fail with the same code.

## Fix
A `RAISE` shows nothing of the schema, and the statement of an `EXECUTE` is kept as a client's is. `Run::account_for` says so until the error is caught. A kept statement must fail with the same message too.

## Test
`a_functions_own_error_and_its_bad_dynamic_statement_are_no_reads_of_the_whole_schema` and `a_statement_that_could_not_be_planned_must_miss_the_same_table`, in `engine`. Both fail without the fix.

## Cost
None.

## A refused right
That counted as a read of everything too. Now a right that a statement needs on a table, a view, a sequence or a routine is kept with its role, and only a change of that right or of the object's name fails the block.
`a_refused_right_is_a_read_of_that_right_only`, in `engine`, fails without that.

## A column that exists already
After `duplicate_column`, any table's new column of that name fails the block. That is still so.
We tried reading only the columns of the relation that the message names. That lost the read if the relation was the block's own, made `LIKE` another or as its partition, and then rolled back.
Asking that such a relation exist still lost it where the block had dropped or hidden a namesake. A needless `40001` is the lesser bug, so both were undone.
`a_column_of_a_table_that_was_rolled_back_is_a_read_of_where_it_came_from`, in `engine`, guards against both.

## What is left
A bad literal in a function's fixed text still counts as a read of everything. So does any other refusal, such as of a change of schema, and any failed plan or refused right in a function that runs in a partition.

So does a join with all of `pg_class`. The planner reads the catalog first, and looks up only its names in the table. Which new name would match is then in rows that were never read. To read the table first would lock all of it.
