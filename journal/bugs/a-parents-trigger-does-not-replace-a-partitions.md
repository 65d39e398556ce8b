# `CREATE OR REPLACE TRIGGER` did not replace a partition's own trigger

## How it showed
On a partitioned table it gave `42710` if a partition had a trigger of its own by that name, as in 0.2. PostgreSQL replaces that too.

## Cause
Handing a trigger down knew only of new copies and earlier ones.

## Fix
Under `OR REPLACE`, the partition's trigger becomes the copy, unless it is a constraint trigger. Its author is then the parent trigger's.

## Test
`sql/replaced_triggers.slt`.

## Cost
None.
