# A parent's constraint was valid, but not true of its partitions' partitions

## How it showed
A partitioned table had a `NOT VALID` check or foreign key, and rows that broke it. It was attached to a parent with the same constraint, or its parent was given one.
That succeeded, and the catalog called the constraint valid. With a unique index made `ON ONLY` it, the parent's primary key then admitted duplicates.

## Cause
A partition's own constraint or index was taken for the copy of its parent's, and only that table was checked. The rows are in its partitions, which were given only what was new.

## Fix
What is adopted is handed down too, so each partition validates its copy or builds one. A restore leaves them as they were backed up.
And an index counts as valid only if every table below has a copy, not just every leaf.

## Test
`adopted_constraints.slt`. It fails without the fix.

## Cost
Such a statement reads those rows, as any other like it does. A schema that is already so is not mended by itself: `VALIDATE CONSTRAINT` on the parent checks what was missed.
