# Two more routes let rows expire unsent, and one paused too much

Found by a tester of standbys and expiry, far-7, far-8 and far-4.

## How it showed
Values were lost if one transaction took a table out of its publication, dropped a column's expression, and put it back (far-7).
Nor was there a pause if a column was dropped and added again with a constant default, or two swapped names.
Rows were lost if 0.4 had renamed a publication, and another then had its old name for a moment (far-8).
A subscription that named a publication which does not exist paused tables that it never read (far-4). That came with the fix of fifth-6.

## Cause
Each way to change a column had a check of its own, which asked only whether the table was published just then.
A name that the schema does not know may be one that 0.4 renamed. Nothing paused when it became known. And a worker's misspelt name was stored in its slot, where it passed for such a name.

## Fix
- `expiry/columns.rs` compares which column each published name stands for, before and after a change. It pauses if the column was generated, if it is new and its default is not immutable, or if another has had the name.
  Such a change counts as a write of the rows, so a table that is put back in its publication afterwards is paused as after any write.
- When a publication takes a name that a slot reads and the schema did not know, the database's published tables are paused.
- A start whose new name means no publication, now or at a new slot's position, is refused before it is stored.

To pause at every rename and new default would need no record of names. But those are the commonest migrations, and a consumer can repeat them.
To pause as a name is given up would do so at every `DROP COLUMN`. So the names are kept, beside the pauses, in rows that 0.4 ignores.

## Tests
`a_name_that_comes_to_stand_for_unsent_values_pauses_expiry`, `a_publication_that_takes_a_name_from_before_an_old_rename_pauses_expiry` and `a_subscriptions_misspelt_publication_pauses_no_other_table`.

## Cost
A resume after a column's name is reused, or one is added with a default such as `now()`. A small row for each name that a published table gives up, until the table is dropped.

## What is left
Since 0.6 any change of a published table's columns ends [the owner's permission](../expiry-permission.md), so it no longer matters what 0.4 recorded of their names. A publication's name that was misspelt under 0.4 still passes for a rename, once.
