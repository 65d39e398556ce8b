# Valid assignments of rows raised errors that a handler caught

## How it showed
Looking for more of [sql-9](sql-9-a-handler-swallows-our-gaps.md) found statements that PostgreSQL runs, and that failed here with a code other than 0A000. Under `WHEN OTHERS` their work was lost unseen.

- `SELECT id, balance INTO r`, where `r` is declared as a table's or a composite type with more or fewer fields (`42846`), and the same by `:=`, `FOR` or `EXECUTE`.
  A query's only string was read as a whole row, and not put into the first field.
- `SET (a, b) = ROW(excluded.*)`, or any other star in such a row (`42601`).
- `%TYPE` of a view's column or a composite type's field, and `%ROWTYPE` of a composite type (`42809`, `42P01`).

## Cause
A variable was filled by a cast, which needs equal widths. `SET` counted a row's items before it expanded them. `%TYPE` looked only for tables.

## Fix
Fields that are lacking are NULL, and others are dropped. `RETURN` is still strict, as in PostgreSQL. `SET` binds its row as `VALUES` does. Both suffixes take all three kinds.

## More of the same
- `%TYPE` and `%ROWTYPE` of a system relation (`42P01`), and `%TYPE` of a labelled variable or of `$1`. They now resolve.
- `label.record.field` after `INTO`, in `GET DIAGNOSTICS` or as a procedure's output (`42601`). It is a target like any other.
- A query's only row, for a variable whose first field has that type (`22P02`). It goes into that field.
- The fix itself had let a composite type hide a temporary table from both suffixes, and `:=` take a lone number for a row.

## Test
`sql/row_assignments.slt`.

## Cost
None.
