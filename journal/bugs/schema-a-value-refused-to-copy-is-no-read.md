# A value refused to `COPY`, `EXECUTE` or a change of schema was no read of the schema

## How it showed
A block's `COPY` had a value refused for an `int` column, and the block went on from a savepoint. Another transaction made the column `text`, and the block still committed after it.
So it went with an argument of `EXECUTE`, and with a literal in `SET DEFAULT`, `ADD CHECK`, `CREATE VIEW`, `CREATE INDEX` or `CREATE TABLE AS`.

## Cause
[The first fix](schema-a-refused-value-is-no-read.md) missed them. The connection reads the values of `COPY` and `EXECUTE` itself, and a change of schema has no plan that names its tables.

## Fix
The first two are noted as a failed Bind is. Such an error in a change of schema counts as a read of all of it, as its errors of class 42 do that name nothing.

## Test
`a_value_refused_to_copy_execute_or_a_change_is_a_read_of_the_schema`, in `schema_changes`. It fails without the fix.

## Cost
A block that goes on after its own change of schema has failed with class 22, `23502` or `23514` got `40001` for any concurrent redefinition, until [that was narrowed](schema-a-caught-refusal-fails-a-migration.md). No format changed.
