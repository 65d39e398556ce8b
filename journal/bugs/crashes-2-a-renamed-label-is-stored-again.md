# A renamed label of an enum was stored again

## How it showed
A procedure held a row in a record while a label was renamed, and then stored the old label. A primary key had one value twice, and the backup could not be restored.

## Cause
A value carries its label's name, and keys include that. Only scalar variables were renewed, and only when the schema changed: not fields of records, nor rows that a loop or a cursor held.

## Fix
A variable or a field whose type holds labels is renewed where it is read, by a plan that is made for the present schema. Whatever else brings a stale label, each row is renewed once more before it is written.

## Test
`renamed_labels.slt`. It failed without the fix.

## Cost
A search of the enum's labels for each such read, and each such column of a written row. Not measured.
