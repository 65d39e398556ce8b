# Transactions that all locked in key order got 40P01

## How it showed

Twelve clients locked two of six rows in order. When eight sent theirs whole, 3% of the others got 40P01.

## Cause

A whole transaction that defers or speculates takes its locks in an order of its own. After two deadlocks it was no longer the victim of
choice, and still did so.

## Fix

Once it is no longer the victim of choice, it neither defers nor speculates. One that speculates stays so for six deadlocks.

## Test

`a_block_that_locks_in_order_is_never_the_victim_of_one_that_does_so_too`, in `transaction/src/tests`. It fails without the fix.

## Cost

A transaction that has been a victim so often holds its hot rows across the network. No format changed.

## What failed

With only two deadlocks for those that speculate, transfers among a few hot rows fell below their tested rate.
