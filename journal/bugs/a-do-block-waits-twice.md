# A `DO` block waited twice its `lock_timeout`

Found by a tester, as a lead.

## How it showed
A block caught `lock_not_available`, and went on to change the schema, commit or set a parameter. With a limit of 0.5 s it took 1 s. Of some 35 shapes, only those that catch the error did.

## Cause
It began at a coordinator, and found only after its wait that it needed its session. So it was run again there, as another transaction.

## Fix
A block that has a handler starts at its session if a `lock_timeout` is set, or if its text names one.

## Test
`a_migration_that_catches_a_lock_timeout_waits_once`.

## Cost
Such a block holds its locks across the network, as `BEGIN … COMMIT` does. So functions, which payments use, are left as they were: one that catches the error and then needs its session by surprise still waits in both runs.
