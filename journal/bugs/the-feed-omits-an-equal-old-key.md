# The feed left out an old key that was equal to the new one

## How it showed
An update of a `citext` key from `ann` to `Ann` was sent without the old key. So was one from `1.50` to `1.5`, or from `1 day` to `24 hours`. PostgreSQL sends it.
A consumer that compares keys as text, such as a subscriber with a `text` column, found no row to update, and missed that row's later changes too.

## Cause
The encoder asked whether the two keys were equal.

## Fix
It asks whether they are identical.

## Test
`a_key_that_changes_to_an_equal_one_is_sent` in `server/tests/feed.rs`, which fails without the fix.

## Cost
None.
