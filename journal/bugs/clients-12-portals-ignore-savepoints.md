# Portals and savepoints did not know of each other

## How it showed

A portal returned a row that `ROLLBACK TO` had undone. One whose Execute had been skipped later returned no rows. An ordinary error lost a first savepoint if `COMMIT` followed in the message.

## Cause

Portals were not part of a savepoint, and what was done to them could not be undone. A transaction was sent whole though it had savepoints.

## Fix

`ROLLBACK TO` closes the portals that were opened since. One that would outlast an error is executed and closed at once, and not in a batch, and cannot be run again after it has failed. An error frees the advisory locks taken since the latest savepoint.

## Test

`savepoints` in `protocol`, seen to fail without the fix.

## Cost

A portal from before a savepoint takes a step of its own.
