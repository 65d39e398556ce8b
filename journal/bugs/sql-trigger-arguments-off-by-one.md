# TG_ARGV was off by one in some subscripts

## How it showed

`TG_ARGV[0 << 1]` and `"tg_argv"[1]` gave a neighbour, and `VARIADIC TG_ARGV` gave a function an array that starts at 1.

## Cause

`1 + ` was put before the subscript with no brackets, a quoted name was missed, and any `VARIADIC` counted as harmless.

## Fix

The subscript is bracketed and cast. `VARIADIC` is refused but for built-in functions that spread it.

## Test

`sql/trigger_arguments.slt`, and `what_cannot_be_done_as_in_postgresql_is_refused_and_writes_nothing` in `tests/sql.rs`.

## Cost

None.
