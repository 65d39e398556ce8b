# `SET CONSTRAINTS` in a trigger put off checks that were due

## How it showed

`SET CONSTRAINTS ALL IMMEDIATE` succeeded over a broken foreign key, if a trigger that it fired deferred the constraints again.
The commit still failed. Once foreign keys and triggers went row by row, a plain statement did the same.

## Cause

Each event was asked whether it is deferred only when its turn came.

## Fix

That is settled for all the queued events before the first is handled, as in PostgreSQL.

## Test

`sql/constraint_modes.slt`.

## Cost

One more pass over a statement's events. Not measured.
