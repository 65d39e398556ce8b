# A `LATIN1` session heard and stored other text

## How it showed

Found by a tester of drivers, drivers-11 of 0.6. A listener heard `?ask` for `Łask`. A pipeline that set its encoding by `set_config` stored its next parameter as if it were UTF-8.

## Cause

Notifications were encoded as errors are, with a question mark for what is lacking. A message was read before the statements ahead of it had run.

## Fix

Such a listener is closed with `22P05`, as in PostgreSQL. A batch that may set `client_encoding` is run before the next Parse or Bind is read.
That is one which calls `set_config` with that name, even in a function, or which may change settings and has the name in its text or its values.

## Test

The last two of `encodings.rs`.

## Cost

None.
