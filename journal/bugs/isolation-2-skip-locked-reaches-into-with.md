# `SKIP LOCKED` reached into a query of `WITH`

## How it showed

A view of the oldest job handed out the second while the first was being worked on.

## Cause

A query of `WITH` is copied to where it is named, and the locking clause marked every scan of the table's id.

## Fix

A copied query stands behind a fence at which the clause stops, as it does at one that is not copied. The planner takes fences
away.

## Test

`skipping_does_not_reach_into_a_query_of_with`. Its case on real nodes failed on the release before; the test itself was not run
there.

## Cost

None: plans are as before.
