# A size limit was passed in its first second

## How it showed
From reading, as what the fix of listed-13 of 0.6 left. A shard that had just started, or just heard of the limit, took the database for empty and let in the whole limit.

## Cause
It had no size until the next round.

## Fix
Until then it lets in a partition's share of a sixteenth of the limit. A job that writes more waits for the round, for up to 3 s.

## Test
`size_limit::a_new_limit_holds_from_its_commit`.

## Cost
Big writes wait about a second after a limit is set or changed. If no round comes, a shard's wait 3 s once, and then it goes on as before.
