# A missing JSON path variable was taken for null

## How it showed

`make test` failed beside PostgreSQL 15.20, in two tests of `crates/value/tests/postgres`.

## Cause

`@?` and `@@` take no variables. 15.18 reads `$x` in their paths as null, and we followed it. 15.20 gives `42704`, as the `jsonb_path_` functions always have.
It also has one more function for `pg_upgrade`, which our list of names lacked.

## Fix

The operators give `42704`. The list is 15.20's, and its test leaves out `pg_upgrade`'s functions.

## Test

The comparison asks its PostgreSQL which answer it has, and passes over that one error beside an old one. `a_json_path_operator_has_no_variables` needs no PostgreSQL.

## Cost

A check or an index with such a path now fails the writes that reach the variable, as it does in PostgreSQL. No rebuild can help, since the expression has no value.
