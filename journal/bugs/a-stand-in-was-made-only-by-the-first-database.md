# The stand-in for a dropped role was made only by the first database's dump

## How it showed

Found by a tester of restores and the schema, restores-5 of 0.7. Release 0.6 had [left a policy or a table to a dropped role](a-table-went-to-a-dropped-role.md) in a second database. Its restore failed with `role "dropped_role_16385" does not exist`.

## Cause

Only the first database's dump makes roles. It does not see the others' policies, and a backup of one database lacks it.

## Fix

Any other database's dump makes its own stand-ins, unless they exist.

## Test

`any_database_makes_the_stand_ins_that_it_names`.

## Cost

None.
