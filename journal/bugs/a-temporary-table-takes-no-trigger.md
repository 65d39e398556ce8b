# A temporary table took no trigger

## How it showed

`CREATE TRIGGER` on one failed with 42P16.

## Cause

A trigger has no namespace of its own, so it counted as lasting, and might not depend on its table.

## Fix

A trigger is temporary if its table is.

## Test

`a_definer_sees_neither_its_callers_temporary_objects_nor_its_search_path`, in `access`, makes one. That statement failed without the fix.

## Cost

None.
