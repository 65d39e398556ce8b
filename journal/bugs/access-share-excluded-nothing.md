# `LOCK TABLE … IN ACCESS SHARE MODE` excluded nothing

Found by a tester of the promises, promises-2 of 0.6.

## How it showed

It and `ACCESS EXCLUSIVE` were each granted while the other was held.

## Cause

The binder left out the session's lock for this one mode.

## Fix

The lock is taken like the others. Only `pg_dump` is spared, since it asks for every table, and its snapshot already gives what it wants.

## Test

`schema_changes::the_weakest_lock_of_a_table_and_the_strongest_exclude_each_other`.

## Cost

The statement takes the round trip that the other modes do.
