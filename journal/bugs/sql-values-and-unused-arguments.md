# Calls in `VALUES` ran in another order, and unused arguments ran at all

## How it showed

`INSERT INTO t (a) VALUES (currval(s)), (currval(s))` saw the number that the key's default had just drawn.
`nvl(1, nextval(s))` drew a number, where `nvl` is one `coalesce` in SQL.

## Cause

Each row was worked out in the table's order, which PostgreSQL does only for a single row. And it inlines such functions.

## Fix

Several rows go as they are written, before the defaults. A body that is one expression without calls of users' functions takes the
place of its call, if it may not need a volatile argument. Other calls still work out all their arguments: to inline them all would
change the plans that indexes are matched with.

## Test

`sql/values_and_arguments.slt`. It also shows that a `DO` which writes another table no longer makes a cursor's next fetch fail.

## Cost

A call with a volatile argument binds the body once more when it is planned.
