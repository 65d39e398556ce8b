# A partition's copies drifted from their parent

## How it showed
`ATTACH` took another generation expression. `ONLY … ADD PRIMARY KEY` left NULLs in a partition. `SET CONSTRAINTS` missed the partitions' keys. Renaming a trigger enabled a disabled copy. A cascade fired every partition's statement triggers, and could not move a row.

## Cause
Each was a place that looked at one table of the family, or at each by itself.

## Fix
Expressions and `NOT NULL`s are compared with the parent's. `SET CONSTRAINTS` follows a constraint to its copies. A copy keeps its state unless its trigger is defined anew. A foreign key's action is one statement on the partitioned table.

## Test
`enforcement.slt`. It failed without the fix.

## Cost
None known.
