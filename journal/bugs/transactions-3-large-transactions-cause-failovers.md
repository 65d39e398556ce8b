# Three kinds of large transaction made healthy nodes fail over

## How it showed

- A function that updated 150 MB was prepared as one record when it was called alone.
- A transaction that read 1.28 million rows through an index logged and freed all those locks in one turn.
- An `INSERT` of 15,000 rows of 10 kB went to its partition as one message.

## Cause

An early prepare saved no slices, since more work may follow it. Only exclusive locks escalated, by the rows written, and keys counted for
nothing. Jobs were cut by their number of rows.

## Fix

- A bulky branch declines an early prepare (`Report::Bulky`), and is prepared last, in slices.
- Locks of every mode escalate by their number and the length of their keys, and keys count as bulk. A branch with many locks gets a turn of
  its own to end in.
- Jobs are cut at 1 MiB, at most 16 MiB are in flight, and no more than 256 KiB are deferred.

## Test

`a_bulky_job_that_rides_with_its_prepare_is_sliced` and `many_locks_and_long_keys_are_not_prepared_in_one_record`, in
`transaction/src/tests`, and `wide_rows_travel_in_small_jobs`, in `sql`. The first two fail without the fix; the last tests a function that
is new.

## Cost

A bulky transaction may take one more round trip to commit, and a bulk load one for each 16 MiB; not measured. One that has locked 131,072
rows of a partition, even to read them, locks that partition's share of each table in which it locks a thousand more. `Report::Bulky` is
new, and is sent from cluster version 3; until then an early prepare is one record, as before.
