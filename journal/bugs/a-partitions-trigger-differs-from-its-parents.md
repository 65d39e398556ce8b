# A partition's trigger could differ from its parent's, and a restore undid that

## How it showed
A partition's copy of a trigger could be dropped, replaced or renamed, and its copy of a foreign key made deferrable. PostgreSQL refuses all four.
`backup` exited with 0, but after the restore the dropped trigger fired again, the replaced one was the parent's, and the key was there twice. After the renaming, `backup` failed.
So it did if a statement trigger had replaced the parent's row trigger, which leaves the copies, as in PostgreSQL.

## Cause
Only indexes and checks were guarded, and a backup takes a copy to be like its original.

## Fix
The four are refused. For the copies that 0.2 has left so, a backup saves how each copy differs, and a restore may do that.

## Test
Two cases of `awkward_schemas_come_back_with_the_same_answers`, in `backup`.

## Cost
None.
