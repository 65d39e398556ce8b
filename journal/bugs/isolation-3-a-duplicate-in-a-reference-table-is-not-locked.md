# A duplicate in a reference table was reported without a lock

## How it showed
"Insert, or else update" got 23505 from a deferrable key. Another transaction deleted the row, the update found none, and both committed.

## Cause
The check locked the prefix of the entries as if it were a key, and then read the range under it.

## Fix
Reference rows can be locked by range, and every access that reads a range locks that range.

## Test
`a_duplicate_that_a_deferrable_key_reports_stays_locked`, in `engine`. It failed without the fix.

## Cost
None known.
