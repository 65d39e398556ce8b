# A detached partition stays unchecked by a table whose triggers are disabled

## How it shows
After `DISABLE TRIGGER ALL` on a referenced table, a partition of the referring table is detached. Deleting a row that it refers to then succeeds, where PostgreSQL gives `23503`.

## Cause
PostgreSQL gives the referenced table new triggers for the detached key, and new triggers are enabled. Here that key stays off with the table's others, until `ENABLE TRIGGER ALL`.

## Test
`a-detached-partition-stays-unchecked-by-disabled-triggers`, among the known issues. It is open, and no fix has been tried.
