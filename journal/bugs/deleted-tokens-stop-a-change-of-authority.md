# Deleted tokens stopped a change of authority

Found by a tester of the operator's tools, rolling-5.

## How it showed
After a leak the manual says to delete the tokens and replace the authority. The first reload then failed, and the leaked tokens still worked. 0.4 has it too.

## Cause
Only plain `shardline certs` made missing tokens.

## Fix
`--new-authority` makes them too.

## Test
`tokens_that_were_deleted_after_a_leak_are_replaced_with_the_authority`.

## Cost
None.
