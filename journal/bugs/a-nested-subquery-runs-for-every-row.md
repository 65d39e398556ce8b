# An uncorrelated subquery inside `EXISTS` runs for every row

Found by a tester of the core, record-1. Open.

## How it showed
Over 80,000 rows the statement passed a timeout of 12 s, against 0.07 s with a constant in the subquery's place.

## Cause
Its `Evaluate Once` is inside the correlated subquery, so it scans all shards for each outer row.

## Fix
None has been tried.

## Test
`tests/known-issues/cases/record/a-nested-subquery-runs-for-every-row.py` is expected to fail.
