# A backup saved a row's field under its old name

Found by a tester of the operator's tools, manual-2.

## How it showed
After `RENAME amount TO gross` and a new `amount`, a restored `RETURN f.amount` gave 7 for 250. Without the new column the function or view was lost. `pg_dump` did the same, and printed a check of a whole row with the table's old name.

## Cause
A definition records no binding for a field, so the printer kept its text.

## Fix
The printer looks at each name that a renamed column had. To learn whether it is a field of that relation's row, it blanks the name out and binds the definition again (`bind/field_probe.rs`). A binding for fields would have been a new format, and would not have helped what is stored already.

## Test
`server/tests/backup/awkward.sql`, and `a_dumped_view_with_named_columns_takes_writes_and_a_check_follows_its_table` in `catalog.rs`.

## Cost
One more binding of a definition for each such name, when it is printed.

## What the first fix broke
A tester of the fixes found these (vault-3 and vault-6). Each was a guess from tokens, and is now asked of the binder or the parser. `awkward.sql` has them.

- Any word of an expression that was the table's old name was taken for its row. After `day` became `month`, a check read `extract(month FROM at)`.
- A column was taken for a field where a parameter had its table's name. Left: if an item of `FROM` with a parameter's name lacks that column, the field is not renamed.
- A field under `CAST` or after `DISTINCT ON` lost its name as a column.
