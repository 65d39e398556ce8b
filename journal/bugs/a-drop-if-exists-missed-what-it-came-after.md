# A one-shot's `DROP … IF EXISTS` skipped an object that an earlier transaction had made

Found by a tester of the promises, promises-9 of 0.6.

## How it showed

It found the object missing, waited for a row of the transaction that was making it, and committed.

## Cause

The excuse noted a read of the catalog for a block only. It did not tell the transaction, which is what runs a one-shot again.

## Fix

One function does both, and nothing can do just the first.

## Test

`sql/tests/engine/serial_order.rs`: `a_change_that_would_have_done_nothing_misses_no_other_that_it_comes_after`.

## Cost

A one-shot with such a notice is run again for any change that commits while it is under way.
