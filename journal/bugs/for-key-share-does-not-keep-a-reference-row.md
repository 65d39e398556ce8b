# FOR KEY SHARE on a reference table excluded nobody

## How it showed

A tester of locks, locks-4: another session locked the row with `NOWAIT` and deleted it.

## Cause

`Scan::locks_explicitly` had its own list of clauses, which lacked this one. So the lock was a plain read's, in one partition's copy.

## Fix

It asks `declared_lock`, which names every intent. The compiled read asks it too.

## Test

`every_clause_keeps_a_reference_tables_row`.

## Cost

`FOR KEY SHARE` gets `25006` in a read-only transaction, as in PostgreSQL. It locked nothing there.
