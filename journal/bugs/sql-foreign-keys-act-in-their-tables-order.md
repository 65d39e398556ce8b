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

## What is left

PostgreSQL makes a key's triggers anew for a table that is attached to the referenced one. The key
then acts last there, but keeps its place here. Following that needs an age for each key and partition, which the catalog lacks.

And if a statement removes several rows of a table without `AFTER` triggers, each key acts for all of them before the next key does. PostgreSQL
goes row by row. That was not copied: its rows come in another order than ours, so a delete that works there and here could begin to fail.

A change of type [is followed](remainders-that-gave-other-answers.md#the-order-of-foreign-keys) since 0.6.
