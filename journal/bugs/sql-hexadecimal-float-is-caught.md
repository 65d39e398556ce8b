# A handler caught the error for a hexadecimal float

## How it showed

A function that returns NULL for text that is no number returned NULL for `0x10`, which PostgreSQL reads as 16.

## Cause

The gap was reported as bad input, 22P02.

## Fix

It is 0A000, which no handler catches.

## Test

`a_handler_hides_nothing_that_postgresql_would_have_done` in `tests/sql.rs`. Such a function returned NULL without the fix.

## Cost

None.
