# Foreign keys acted in the order of their tables

## How it showed

A partition had its own `ON DELETE RESTRICT`, and its parent later got an `ON DELETE CASCADE`. A delete took rows where PostgreSQL fails. And where keys were added after their tables, as migration tools do, a trigger on one child saw another's rows gone too early.

## Cause

The actions were queued table by table. In PostgreSQL they are triggers whose names hold their OIDs, so the oldest key acts first.

## Fix

`queue_lost_parents` sorts the keys by their OIDs.

## Test

`sql/key_order.slt`.

## Cost

A short list for each write of a referenced table. Not measured. As with `pg_dump`, keys that are made again may act in another order.
