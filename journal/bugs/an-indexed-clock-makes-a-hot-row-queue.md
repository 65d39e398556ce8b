# A time in a key made payments queue for a hot row

Found by a tester of compiled programs, programs-4. Its test then found that random keys still did the same.

The replay of times that is described here has since been replaced by [groups](../hot-groups.md), which also close what it left.

## How it showed
Payments that updated a hot row and stored an indexed `clock_timestamp()` made 1,575 a second, with 2.7 waits for a lock each. With `now()` they made 9,807, with none.

## Cause
The last agent's run read the clock again, and so named a key that the first run had not locked.

Random keys differed in two more ways than [the one that was known](random-ids-make-a-hot-row-queue.md). An insert that was deferred as edits drew no seed, where the piece that the agent sends in its place does.
And a function that the first run kept at its coordinator, to defer its writes, was sent to its partition in the second.

## Fix
Each branch keeps its readings of the clock. If the agent's run diverges, it runs the job once more with those (`last_agent/times.rs`). That covers defaults, triggers, keys that are computed from a time, and `uuid_generate_v1`.

To replay them always was rejected. People use `clock_timestamp()` so that a ledger's times follow its balances, and the first run's are from before the hot row's lock. So:

- the hot row's own update gets the real time, and its `updated_at` never goes back;
- so does everything after the job has taken a value from that row;
- a job that was given an old time under the lock, and then takes a value, is run with real locks.

Edits now draw a seed too, and the first run remembers which functions it kept.

## Test
In `sql/tests/engine/hot_rows.rs`: `a_time_in_a_key_makes_no_queue_for_a_hot_row` and `random_keys_are_the_same_however_earlier_work_was_sent`. Such payments go from under one commit a round trip to about 35.
`times_that_are_stored_with_a_hot_rows_values_follow_their_order` guards the three rules. The tester's case gives 4,025 a second against 4,036, in a debug build.

## Cost
The agent runs such a job twice. A vote grows by about 8 bytes for each reading; they follow the read set, where 0.4 does not look.
A time that a blind payment stores in a key is from before the hot row's lock, by a round trip or two, as it already was if that update was deferred. It can then be earlier than the time that the same payment has put in the hot row.

## What it left
A payment that takes a value from the hot row, and then stores a later `clock_timestamp()` in a key or an index of another partition, still queued.

## It first put times out of order
A tester of this fix found two ways, turns-1 and turns-4. A second blind update stored the old time in the hot row, which went back in 1,500 of 4,800 payments.
And entries that were numbered from another row, written only under the hot row's lock, were timed out of that order.

So once the hot row is locked, every row that exists counts as hot, and to touch one after an old time has been given sends the job back to real locks. Such payments queue, as in 0.4.
Both are now in `times_that_are_stored_with_a_hot_rows_values_follow_their_order`. Without the rule about rows that exist, the second's case has 638 rows whose time went back.
