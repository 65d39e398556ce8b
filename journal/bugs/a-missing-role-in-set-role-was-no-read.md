# A missing role in `SET ROLE` was no read of the catalog

## How it showed

Found by a tester of restores and the schema, restores-8 of 0.7. A block caught that error, and then committed after the transaction that made the role.

## Cause

`rely_on_error` took only class 42 and `3F000` for a missing name, and this error is `22023`. A client's own `SET ROLE` is refused by its connection, which told the block nothing.

## Fix

That error counts too. In a block with a savepoint, the connection has the block look the role up.

## Test

`blocks::a_block_that_has_found_no_such_role_does_not_come_after_its_maker`.

## Cost

None.
