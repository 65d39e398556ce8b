# A block gave way though it had used a locking clause

## How it showed

A tester of locks, locks-5: `FOR UPDATE` found no row, a rival's insert committed, and the block's own got `40001`.

## Cause

A partition knew of a clause only by the rows that it had locked.

## Fix

In a block, the scan of a locking clause marks its attempt or its branch before it reads, by the general route and the compiled one.

## Test

`a_block_keeps_its_locks_though_its_clause_finds_nothing`.

## Cost

Such a block holds up inserts into the range that it searched, until it ends.
