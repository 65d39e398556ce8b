# Writes that waited for a swap went into the old partitioned table

## How it showed
A migration copied a partitioned table and gave the copy its name. Six inserts that had waited were acknowledged, and were dropped with the old table. `SET SCHEMA` into a published schema did not wait for an open writer either.

## Cause
A change of the parent alone altered only the parent's own space, and statements lock only the leaves'.

## Fix
Altering a partitioned table alters the spaces of its whole family.

## Test
`writes_that_wait_for_a_swap_go_into_the_new_table` and `a_change_of_the_parent_alone_waits_for_the_writers_of_its_partitions`, in `engine`. Both failed without the fix.

## Cost
Any change of a parent now waits for the users of its partitions, as in PostgreSQL.
