# A backup through eight nodes panicked on a full disk

## How it showed
Found by a tester of upgrades, upgrade-5 of 0.6. It ended with "nothing follows an error", and left its files.

## Cause
With over 30 futures, `try_join_all` gives results in order. So the other sessions went on, and wrote to a file whose thread had been joined.

## Fix
The sessions and the loaders stop at the first failure, and a write after a failure is an error.

## Test
`a_backup_through_many_sessions_says_why_it_cannot_write`, in `backup::room`.

## Cost
None.
