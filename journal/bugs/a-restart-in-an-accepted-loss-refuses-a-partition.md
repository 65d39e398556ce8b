# A restart in an accepted loss leaves a partition refused

Found by a tester of the fixes for accepted losses, seals-4.

## How it showed
Two nodes of five were given up by `forget --accept-data-loss`. Both returned empty, and restarted within 1.2 s. A partition stayed refused until the order was repeated, as on 0.4.
In three of five such runs, a node also answered `42P01` for a table that exists. That was not seen in one run each of 0.4 and fb696cc6.

## Cause
Not found. A returned node may take an empty replica's catalog.

## Fix
None has been tried.

## Test
`tests/known-issues/cases/seals/a-restart-in-an-accepted-loss-refuses-a-partition.py` shows it.

## Cost
None.
