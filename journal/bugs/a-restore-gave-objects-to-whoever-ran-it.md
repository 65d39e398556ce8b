# A restore gave the superuser's objects to whoever ran it

## How it showed
Found by a tester of upgrades, upgrade-1 of 0.6. After `restore --user ann`, she owned all that `shardline` had owned.

## Cause
A dump names no owner for what the built-in superuser has.

## Fix
The restore sets `session_authorization` to that role. Setting `role` would not do, since a dump resets it after making an extension.

## Test
`what_the_built_in_superuser_had_does_not_go_to_whoever_restores`, in `backup`.

## Cost
None.
