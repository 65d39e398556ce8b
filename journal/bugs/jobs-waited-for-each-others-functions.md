# Jobs waited for each other's functions

## How it showed
Sixteen tables each had a trigger that updates the next, in a ring. After any change of schema, sessions that wrote to them all waited 2.7 s, against 0.3 s before [each function was made only once](every-session-loads-a-changed-schema.md).
With two tables it was 0.16 s. Functions that call each other did the same.

## Cause
Each job claimed one function, and then waited for the next, which another had claimed. The wait ended only at its limit, and began again for every function of the ring.

## Fix
A job notes what it waits for, and does not wait if that would close a cycle (`is_worth_waiting` in `sql/src/cache.rs`). It makes its own copy at once.

## Test
`jobs_that_need_each_others_entries_do_not_wait_in_vain`, in that file, fails without the fix.

## Cost
None where the entry is in the cache. No format changed.
