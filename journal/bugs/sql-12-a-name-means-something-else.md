# A name, a parameter or a keyword silently meant something else

## How it showed

`$1` in a SQL procedure counted `OUT` parameters. A copy of `TG_ARGV` counted from 1. A `LATERAL` in a join after a comma, and a
query of `WITH RECURSIVE` that uses a later one, took an outer name or a table. `ONLY` was ignored by `MERGE` and through a view,
and applied to a view. `BETWEEN'a'AND'b'` became an alias.

## Cause

Each had its own: the numbering of slots, a rewrite of `TG_ARGV[` alone, names that were out of the binder's sight, one place that
read `ONLY`, and a parameter that touched a word.

## Fix

A SQL routine numbers only its inputs. `ONLY` is read where a write's target is resolved, at each relation on the way. A lifted
literal is set off by spaces. The names that the binder cannot reach are now in sight and are refused, as is any use of `TG_ARGV`
that could show its bounds.

## Test

`sql/meanings.slt` and `what_cannot_be_done_as_in_postgresql_is_refused_and_writes_nothing`. The cases that these come from gave
wrong answers on the release before.

## Cost

A trigger function that passes `TG_ARGV` to a function, or subscripts a copy of it, is refused, also one that an earlier release
accepted. At first every copy was refused, which broke audit triggers that only search one (`sql/trigger_arguments.slt`).
