# A procedure's row shifted its fields after a migration, or stopped it half way

Found by a tester of clients, callers-1, callers-3 and callers-4.

## How it showed
A procedure held a tariff in a variable of its table's type, and charged wallets with a `COMMIT` after each. Another session dropped a column and added one.
17 of 20 wallets were charged 7,777 for a fare of 250. After a column was narrowed, a `varchar(2)` stored `abcdef`.

A mere `ADD COLUMN` stopped such a procedure with an error, and so did its own `SET search_path`. And `statement_timestamp()` moved at each `COMMIT`.

## Cause
A function is compiled again for a new schema, but kept its values as they were. The new code reads fields by position, and checks only their number and base types.
Each transaction also planned the `CALL` again by its name, with a new context.

## Fix
One place carries a running function over a change, whether its own or another's (`machine/migration.rs`).

- A row of a declared type is laid out anew, within arrays and other rows too. A table's columns are matched by their numbers, and a composite type's by their names and order.
- A field whose type has changed is cast, if that keeps its value.
- A `record` keeps its old fields, as in PostgreSQL. What follows its query stays planned for those until that query runs again.

A suspended call keeps its plan and its statement's time.

## Test
`server/tests/procedures.rs`. Both tests were seen to fail.

## Cost
Each `COMMIT` goes over the rows that the variables hold. Reading a field of a held row gets `42804` or `0A000` if one that is not NULL:

- has taken a domain, a type that changes its value, or one that no implicit cast relates to the old;
- was a composite type's last, and has been dropped or renamed, since those cannot be told apart.

So it does if it was assigned between a column's drop and [the `ROLLBACK` of that](a-whole-row-lacks-a-field-after-an-undone-drop.md). A function that drops a column of the rows that it returns gets `0A000`. A loop gets `55006` if its rows from before a dropped column would go into a declared row.

## It first failed too early
Those errors came with the change, and so failed a migration whose row variable was never used again. And a drop that was rolled back left NULL in the field. Trying siblings of the cases found both.
A tester found the second too, as clocks-2. Within a transaction, a variable is now carried over from its last assignment, so a handler sees the field again.
That tester also had a function drop a column of its own result, which its caller then read by the old positions.
And the rows of `FOR … IN EXECUTE` still shifted, since only a query whose columns had changed was looked at. The loop's variable decides now.
