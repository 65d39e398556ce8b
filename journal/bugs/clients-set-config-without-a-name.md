# `set_config` without a name gave NULL

## How it showed

`set_config(NULL, 'x', true)` gave NULL and set nothing, and its transaction went on. PostgreSQL gives 22004.

## Cause

It was treated as strict in its first argument, both where it runs and where a batch's timeout is foreseen.

## Fix

It gives 22004.

## Test

The two calls without a name in `sql/settings.slt`.

## Cost

None.
