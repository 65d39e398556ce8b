# Those who waited for an idle transaction's row held up its whole partition

## How it showed

900 payments waited for one row. A payment on a free row of the same partition waited 3.6 s.

## Cause

They filled their node's admission queue for that partition.

## Fix

The queue is now for the first row that a transaction needs: its table and key, or its table and distribution value if it names no key.

## Test

`transactions_have_the_same_first_row_only_if_they_begin_with_the_same_row`, in `sql/tests/engine`, tests the new key.
The script that first showed the bug fails without the fix.

## Cost

Transactions that begin with different rows of one partition are limited only by the node's queue. Each whole transaction allocates a queue;
not measured.
