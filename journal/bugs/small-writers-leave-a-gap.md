# Small writers that outran the store left a gap

Found by the author of the fixes for archive-1 and vault-1, as what those left.

## How it showed
Eight clients updated rows of 60 kB while the store took 15 s for a segment. The backlog passed half of the memory and was dropped. A node with a quarter of its memory left dropped it after 3 s.

## Cause
Only commits of over 256 kB waited, and only from a fixed eighth of the memory, which a fuller node never reached.

## Fix
Congestion has two degrees, both measured against the memory that is left. At the first, bulk writers wait as before. At the second, every writer's answer is held for 1 ms for each 8 bytes.
That slows a client to 8 kB/s, and bounds a payment's wait even if the store is silent, which [an unbounded wait](a-silent-store-holds-up-payments.md) did not. A late store counts as away only with under a sixteenth of the memory left.

Held answers bound nothing if clients are very many, or do not wait. So at a third degree the primary holds writes before they are logged, also if its backup replica says that it is full (`BacklogsFull`).
Small ones may add a quarter of what the last round shipped, or one huge commit would stop all payments beside a fast store. A change of the catalog is never held, since it may be the order to stop archiving.
A primary's backlog is then no longer dropped for its size. And a store is late only after twice the time of its last full round.

A trial at 0.3 MB/s a node, with a kill, still had a gap. A round of 16 MB took about the minute after which a store counts as away, so segments now begin at 2 MB, and grow to what takes 20 s.
And a replay kept only a quarter of the memory for the archive. It now keeps half, less a third of the rows.

## Test
`writers_that_do_not_wait_for_answers_are_held_and_a_block_still_commits`, `archiving_can_be_stopped_while_writers_are_held`, `a_store_that_is_as_slow_as_before_is_not_late`,
`full_backlogs_outlive_a_power_cut`, `segments_are_no_larger_than_a_store_is_known_to_take_in_time`,
`small_writers_are_slowed_by_a_store_that_they_outrun`, and `a_late_store_costs_records_only_if_memory_is_tight`.

## Cost
Payments did not wait for the archive at all. Now one of 800 bytes is answered about 0.1 s late where a gap was about to open.
Where they outrun the store even so, they wait for it with their locks. If it has fallen silent just then, that can last a minute.

## A slow store passed for a silent one
A tester of these fixes still got a gap (marks-8), with 250 clients on nodes of 256 MiB and a store that took 330 kB a second. That showed in 1 run of 9.
A trace on nodes of 176 MiB found the cause. Only a round that left records behind was timed, so after any other the store had just 3 s for an upload that took 12.

A better guess at the time would still be a guess. So beside a late upload, the shipper now reads the archive's label twice a second, and a store that answers is not late.
One failed upload also counted as an outage if it had taken over a second, since that used up the time for more tries. It is now tried again.

The tests are `a_store_is_not_late_while_it_answers`, `a_store_is_found_to_be_there_during_a_long_upload` and `one_long_upload_that_fails_is_no_outage`.
The cost is that a full node keeps its backlog, and refuses writes that add data until the slow store has taken some. If a store answers reads but hangs on writes, that lasts up to a minute.

## A burst after a quiet spell
One quiet round sets a segment's size back to 2 MB, and it then only doubled. So 50 MB that followed 10 s of quiet put the archive 12 to 14 s behind, where it had been 7, beside a store that takes 1 s a write (a tester of standbys, far-9).
It now grows up to eightfold in a round. To keep the old size was rejected, since the store may have slowed meanwhile. The test is `a_burst_after_a_quiet_spell_takes_one_round_to_find_the_stores_pace`.

## Records were dropped though they had room
An outage dropped them at a sixteenth of the memory, though a slow store could have them take three eighths. And a backup replica dropped its own beside a store that was only slow, after 20 s at its memory limit.
Now there is one measure of room. Past it, writers wait if the store is well, and records are dropped if it is away.

Two things followed from the larger backlog.
When the store returned, it would have passed for writers that outrun the store, and slowed every payment until it had been shipped. So congestion counts only what has been added since.
And its quick growth passed for that of statements: an update of 5 MB got `53200` on a node of 400 MB. The memory gauge now takes it for stored data.

The tests are `an_outage_leaves_no_gap_while_the_records_have_room`, `an_outage_costs_records_only_once_they_have_no_room`, `what_an_outage_has_left_slows_no_writer` and `a_backup_that_is_short_of_memory_keeps_the_records_for_a_slow_store`.
The cost is that large statements have less memory late in an outage.

## The larger backlog left too little for the rest
Both were measured on nodes of 400 MB, beside payments and 5 MB/s of updates.

**The store's return.** An outage held a node with 110 MB of rows at up to 373 MB, and writes are refused from 375. Shipping then took about 25 MB more, and 57 payments were refused, which release 0.5 served.
Now an outage keeps over a sixteenth only while an eighth of the memory is left. The peak fell from 388 to 372 MB, and none was refused.
The cost is that a node in its last eighth drops what a slow store had let it keep, if that store then fails. The test is `an_outage_leaves_memory_for_shipping_and_for_writes`.

**A restart.** The log still has the records that were dropped. A replay kept half of the memory for them, less a third of the rows, whatever the node really used. So a full node reached 516 MB, and 417 with release 0.5, by the luck of its checkpoints.
In a container that can kill it at every start. A replay now also goes by resident memory, with a running node's rule.
That alone left peaks of up to 425 of 400 MiB in the test, in one run of four. The first guess, free pages that the allocator keeps, was only a part of it: a timeline showed that the node takes 50 MiB more after the replay, and 10 with no archive. So a replay leaves that free too.
Its queue of the log, which could take 64 MB, now shrinks with the limit. The test is `a_nearly_full_node_restarts_within_its_memory_during_an_outage`.
The cost is that a restart can drop records that a node within some 50 MB of having no room still had.
