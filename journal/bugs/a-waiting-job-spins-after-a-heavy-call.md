# A job that waited after a heavy call kept its node busy

## How it showed
A block built a string of 300 kB, and then waited for a row's lock. The node used a whole core for as long as it waited. Each such job also took its turn before every costly statement.

## Cause
It came with [the fix for heavy pieces](heavy-pieces-begin-in-one-turn.md), which has a job yield before each poll. A poll that has yielded is followed by another, in case it was woken meanwhile, and that one yielded too.

## Fix
A job yields once each time that it is woken.

## Test
`a_job_that_waits_after_a_heavy_call_takes_no_more_turns`, in `fiber`. It fails without the fix.

## Cost
None.
