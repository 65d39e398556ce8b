# A restored policy showed every row, or could not be restored

## How it showed
Found by a tester of access, access-1, access-2 and access-11 of 0.6. One form was a known issue. In the first two, both commands succeeded, and `pg_dump` did the same.

- A policy read the whole row as `note`, and the table gained a column `note`.
- A subquery selected the table's column, which was renamed while another took its name.
- A subquery had an item with the table's name: `blocked.cards` beside `public.cards`, or an alias that the table was renamed to.

## Cause
A subquery's tables are printed with aliases that give them their old columns. The table that an expression is over can have no alias, and its printing was written for checks, which have no subqueries.

## Fix
The binder can list what each name of a column or a row means. Where a text could be misread, the printer binds it again and compares the two lists.
It tries the table's columns qualified, then as they were written, and then taken from a subquery around the whole expression, where nothing can hide the table.
A whole row is printed as `name.*` if a column could take its name, and a subquery's column keeps its name by `AS`. If no text means the same, the one that is printed fails when it is loaded, and says why.

This needs nothing stored, so it holds for definitions of any release, and for `pg_dump`, `LIKE` and partitions too. A new kind of binding would have served only new definitions.
To compare dependencies in the trial restore was too coarse: a whole row depends on every column, also on one that was added later.

A policy's text also gained a pair of brackets in each round of `pg_dump`.

## Test
`backup::printed_definitions`, and a case in `awkward.sql`.

## Cost
Such an expression is bound two to six times as it is printed. A policy that comes back within a subquery cannot route by its key.
A backup that 0.6 has taken has the wrong text in the first two cases, and nothing in it shows that. In the third its text is right, and a restore now accepts it. Views and routines' bodies are not compared: 46 forms under 14 migrations came back right.
