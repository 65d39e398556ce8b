# A name that needed no privilege showed a column

## How it showed
Found by a reviewer, review-5 of 0.6. A role with `SELECT (city)` read every card number as `shardline_key.first`, under `TABLESAMPLE keyed_partition(n)`.
Looking for more such names found one that needs nothing of `backup`'s: `SELECT n.ctid FROM notes() n, cards`, where the function returns the rows of a table without a primary key.

## Cause
A name needed its column only if a later step had marked it, and `keyed_partition` added its name after that step.
`ctid` took any item with a table's columns for a stored row, and read the row's id from the place after them. After a function's row, the next item's first column is there.

## Fix
`Name::of_column` is the only way to name a stored column, and always carries the need. Only a table's own definitions give it up, by name. `ctid` and `tableoid` are refused for any other name.
`keyed_partition` is refused outside a superuser's backup. `TABLESAMPLE partition(n)` needs the distribution column, since it tells of that column's hash.

## Test
`access::columns`.

## Cost
None. A statement on a table without grants on columns has the same needs as before.
