# Notifications were ordered by the sender's clock

## How it showed
When the clock was set back between two commits, one session's notifications were heard in reverse. With a clock before 2000 they overwrote each other (promises-11).

## Cause
The key of a mailbox's row was the sender's time of day.

## Fix
The key is a new tick of the system partition's logical clock. That never repeats or goes back, also across failovers, so it orders different sessions too.

## Test
`no_clock_reorders_or_loses_a_notification` in `server/tests/sessions.rs`. It fails without the fix.

## Cost
None. The key has the same form as before.
