# Changing a key from `char(n)` to `bpchar` shifted every column

## How it showed

After `ALTER TABLE wallets ALTER code TYPE bpchar`, the row `('abc', 1000, 50)` read `('1000', '50', NULL)`.

## Cause

A row repeats a key's column only if the key loses something of its value. That differs between the two types, and the rows were
not rewritten.

## Fix

A change of type keeps the stored rows only if both types are laid out alike.

## Test

`sql/retyped_keys.slt`. The same statements gave wrong answers on the release before.

## Cost

That one change of type now rewrites the table.
