# A table with deferred events could not be renamed

## How it showed

A migration that wrote rows under a deferred foreign key, and then renamed the table, a column or a constraint, got `55006`. PostgreSQL allows those.

## Cause

An event holds a row in its table's layout, so any difference in the table's definition was refused, names included.

## Fix

For deferred events the definitions are compared without their names. An event finds everything by its OID or position.

## Test

`protocol/renames_with_events.txt`, recorded from PostgreSQL.

## Cost

None.
