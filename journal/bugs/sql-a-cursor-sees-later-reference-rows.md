# A cursor's stable function saw later writes to a reference table

## How it showed

A cursor over `SELECT nextval('s'), fare(zone)` gave fares that its transaction had set after the opening, if `fare` was stable and read only reference tables.
PostgreSQL and 0.2 give the old ones. No release had this.

## Cause

Calls may wait for their fetch only if they read no table as of the opening. A function counted as reading none if it could run on any partition, as this one can.

## Fix

`Plan::reads_tables` also looks at the function's list of tables. A portal between its Bind and its Execute goes by the same rule.

## Test

`a_cursors_stable_function_reads_a_reference_table_as_of_the_opening` in `tests/sql.rs`.

## Cost

Beside a function that writes, such a call is now refused in a cursor, as one that reads any other table is.
