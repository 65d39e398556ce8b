# A row in a definition shifts its fields

Found by a reader of the fixes, as a lead.

## How it showed
After `ADD ATTRIBUTE` or `ADD COLUMN`, a call that left out an argument with `DEFAULT ROW(1, 2)` failed. After the first field was dropped, that default, or `ROW(1, 2)::t` or `'(1,2)'::t` in a view, silently gave its values to other fields.

## Cause
Such a row is kept by the positions of its fields. A default was also cast outside its definition, where no NULLs are added.

## Fix
The default is cast inside it. Dropping a field gets `0A000` while a definition may spell out a row of that type (`catalog/written_rows.rs`).

## Test
`a_row_in_a_definition_keeps_its_fields`.

## Cost
PostgreSQL allows the drop. A definition that has some `ROW` and also names the type, or a function that takes it, counts as spelling one out.
