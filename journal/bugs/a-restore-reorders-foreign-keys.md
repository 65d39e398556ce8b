# A restore changed the order in which foreign keys act

## How it showed

A delete that cascaded before a backup got `23503` after the restore, and a trigger saw other rows.

## Cause

[The oldest key acts first](sql-foreign-keys-act-in-their-tables-order.md), but a backup listed the keys table by table.

## Fix

It lists them by age. A partition's copy still comes before its original, which takes it over.

## Test

`foreign_keys_act_in_the_same_order_after_a_restore`, in `backup`.

## Cost

None.
