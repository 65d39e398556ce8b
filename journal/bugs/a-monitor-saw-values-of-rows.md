# A monitor saw values of rows, and an inserter drew from a sequence

## How it showed
Found by testers of access and of the listed bugs, access-3 and listed-15 of 0.6. A member of `pg_monitor` read a card number in `shardline_expiry.error`. It also saw the keys of rows that policies hid from it.
A role with only `INSERT` called `nextval` on the table's sequence.

## Cause
The error was raised with the owner's rights, and shown to every reader of the view. The views of locks asked nothing about policies. A call of `nextval` could not tell whether it was a column's default.

## Fix
The text of an error from a sweep's SQL goes only to the table's owner. Others get its SQLSTATE, and still get the server's own messages about pauses and slots.
The views of locks leave out the keys of a table whose policies bind their reader. Other keys are what `pg_monitor` is for, and stay.
The binder marks `nextval` in a default, and only that one is allowed by the right to insert. PostgreSQL wants `USAGE` for a `serial` default too, but to demand that would stop the inserts of applications that follow 0.6's manual.

## Test
`access::leaks::a_monitor_sees_no_value_of_a_row_that_cannot_expire`, `lock_waits::a_monitor_sees_no_key_of_a_table_whose_policies_bind_it` and `sql/own_sequences.slt`.

## Cost
A role that calls `nextval` itself needs `USAGE` or `UPDATE` on the sequence.
