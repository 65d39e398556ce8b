# Foreign keys acted before every AFTER trigger

## How it showed

A trigger named `"Archive"` found none of the rows that a cascade was yet to delete in PostgreSQL. An insert failed though an
earlier row's trigger supplied its parent.

## Cause

The events of a batch's foreign keys were queued before those of its triggers. In PostgreSQL a foreign key is a trigger whose name
begins with `RI_ConstraintTrigger_`, and each row's fire in the order of their names.

## Fix

`after_rows` puts each row's events of foreign keys in that place among its triggers.

## Test

`sql/event_order.slt`.

## Cost

A hash of the changed keys, for a write that has both kinds of event. Not measured.
