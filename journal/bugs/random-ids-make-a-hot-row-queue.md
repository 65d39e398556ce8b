# Random ids made payments queue for a hot row

Found by a tester of compiled programs, programs-3.

## How it showed
Payments whose entries had `gen_random_uuid()` keys, or no key, were four to six times slower than with the client's ids. They held the hot row's lock across the network.

## Cause
Each job that was sent drew a random number, but edits drew none. The first run sent its inserts as edits, and the run at the hot row sent them as accesses. So every later id differed, and named a key that was not locked.

## Fix
A job of accesses draws nothing.

## Test
`both_runs_of_a_payment_draw_the_same_ids` in `server/tests/hot_rows.rs`. Before, 57 second runs agreed and 2,704 did not. Now about 1,425 agree and none fails.
