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
- A field whose type has changed is cast, with the errors of an assignment.
- A `record` keeps its old fields, as in PostgreSQL. What follows its query stays planned for those until that query runs again.

A suspended call keeps its plan and its statement's time.

## Test
`server/tests/procedures.rs`. Both tests were seen to fail.

## Cost
Each `COMMIT` goes over the rows that the variables hold. These get `55006`, even if the variable is not used again:

- a field that is not NULL takes a domain, or a type that no implicit cast relates to its old one;
- a composite type's last field, not NULL, is renamed or replaced, since those cannot be told apart;
- a loop's rows from before a dropped column would go into a declared row.
