# Parameters were typed and read under an old schema or old settings

## How it showed

1234567.89 was stored as 1234570 in a column that had become `numeric`, and a time was read in the zone from before a `set_config` of the same pipeline. Rows were written in a later statement's zone.

## Cause

A connection prepares statements, reads parameters and writes rows by itself, while earlier statements still wait in its batch. In an open transaction it also went by the catalog of the last step.

## Fix

- A text parameter whose type was inferred travels as text, and is typed and read where its statement runs. That holds for the unnamed statement, and for a named one in the transaction that prepared it. Later a named statement keeps its types, as in PostgreSQL.
- A plan's footprint says whether it may change the schema or a setting. The batch is run first when a Parse, a date or time, or the text of a waiting result depends on that, and when a Parse fails.
- An open transaction's catalog is used without a round trip only if the node knows of no later one.

## Test

`parameters` and `faults::a_change_of_schema_cannot_come_between_a_value_and_its_column` in `protocol`, both seen to fail without the fix.

## Cost

Such parameters are read twice, and their statement is looked up twice. A pipeline that has to run its batch early becomes a block, which the server does not retry. On a node that leads no partition, each Parse in a block takes a round trip. None of this was measured. No format changes.

## What failed

At first a statement with such parameters reached the batch by a path of its own, and so missed the check that a portal writes for no rows beyond its limit. Both kinds now share one path (`faults::a_portal_with_a_parameter_writes_for_no_rows_beyond_its_limit`).

## Found later

A named statement that was parsed behind a function whose dynamic SQL changed `search_path` kept the old table's types, and stored
1234570 for 1234567.89 in later transactions. Such a Parse now waits for the statements before it, as `COPY TO` does if it may change
how their rows look. Both are in `protocol/portals.txt`, and gave other answers without the fix.
