# `restore` dropped a database that had rows

## How it showed

If the source had dropped `postgres`, the restore dropped the target's, with its tables, and succeeded.

## Cause

It looked for tables only in the database that it had connected to.

## Fix

Before any change it looks into every database. It refuses any object, any further database, and any role but the one that runs it.

## Test

`a_restore_looks_into_every_database_before_it_changes_anything`, in `backup`. It failed without the fix.

## Cost

A cluster with objects whose names do not clash is now refused too.
