# A view of release 0.2 kept a wrongly resolved name

## How it showed

`live.fares.id` in a stored view went on meaning the nearest `fares`, of any schema.

## Cause

A stored definition is replayed without its schemas, which may have been renamed.

## Fix

The definition's own text tells which relation was written with that schema. If the nearest item is another, using the view is
refused with 0A000.

## Test

`a_view_that_the_previous_release_misread_is_refused` in `tests/upgrade`.

## Cost

Such a view fails until it is made again, with aliases. A dump gives it a `LIMIT` that always fails. To refuse the dump
would stop all backups, and without its schemas the restored view would silently have the wrong meaning.
