# Long lists in a change of schema held a node

## How it showed

`GRANT SELECT ON t, t, … TO a, a, …`, a few hundred kilobytes long, kept its node's thread for as long as anyone waited, past its timeout. So did long lists of roles, default privileges,
constraints, a partition's values, names after `IF EXISTS`, named windows and calls of `set_config`, and the printing of a very long view or function.
`TRUNCATE … CASCADE` along 1,200 foreign keys held it for 3 s, and `DROP TABLE` of 1,200 partitions for 4.5 s.

## Cause

The allocator counts steps, but only a call of `step` takes a checkpoint. These loops had none, and their work grows with the square or the cube of the text.
Finding a table's partitions also searched all tables again for each leaf, and a change listed a whole family again for each member.

## Fix

What the changes of schema share counts each item: the checks of owners, rights and roles, the making of names, and each command, constraint, grant and dropped object.
So do the printer's searches, each call of a built-in routine, and each statement that a connection handles itself. A leaf is not searched for partitions, and a family is listed once.

## Test

`long_lists_in_changes_of_schema_obey_the_timeout` and `printing_long_definitions_obeys_the_timeout`, in `budget`. Without the fix neither had an answer in 30 s.
`a_drop_of_many_partitions_lists_their_family_once`, in `shardline-sql`, counts what a drop lists. Its time was only measured, since such a table takes a minute to make.

## Cost

An addition to a thread-local counter for each. Not measured. Most of these statements are no faster; they only give way, and can be stopped.

## What is left

A change to a table of very many partitions locks a range for each of them and their indexes, and cannot pause. That has [its own entry](a-change-of-many-partitions-failed-nodes-over.md).
