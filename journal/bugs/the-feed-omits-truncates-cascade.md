# The feed did not say that a `TRUNCATE` had `CASCADE`

## How it showed
The message's options lacked that bit. It did list every published table that was emptied, and PostgreSQL 15 applied it, with foreign keys between those tables. Other consumers may act on the bit.

## Cause
The event did not record it.

## Fix
From cluster version 3 on there is an event that does.

## Test
`a_truncate_is_sent_with_its_options` in `server/tests/feed.rs`, which fails without the fix.

## Cost
One more kind of event.
