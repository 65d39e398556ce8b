# An original's position skipped a restored cluster's deletes

Found by a tester of the fixes, again-1.

## How it showed
A consumer came to an inherited slot with a later position from the original. It was refused if that would skip an insert, but not for a delete, a truncation or a dropped partition's rows.
Nor was it refused at all once anybody had claimed the slot, if only by a start that failed or a `pg_replication_slot_advance` that moved nothing.

## Cause
The check had a search of its own, for entries that write a row of a table that still exists. Its mark was the slot's holder, which each claim replaced.

## Fix
The check runs the consumer's own stream over the span, and refuses if that sends anything. `pg_replication_slot_advance` is checked too, unless it is given the session's last `pg_current_wal_lsn()`.
The mark stays until a stream sends a change. The first try kept it until one was acknowledged, and so refused a consumer that came back with a position of this cluster.

Ending the check there let a second consumer skip what the first had only looked at. So the slot now keeps its instant for good, and a later consumer may pass over changes only by a position that this cluster can have given.
That is a message's, or one with the cluster's *signature* in its low 13 bits. Keepalives and `pg_current_wal_lsn()` are rounded to that, by under a microsecond.
A tester of that found three other sources of positions, which were refused (marks-2). `IDENTIFY_SYSTEM` now signs its own.
For `pg_logical_emit_message` that was undone: signing waits, so a transaction with a message took 140 ms (a tester of standbys, far-3).
Now every node moves its clock into a new microsecond as it pauses for a cut that gives a position. So rounding down passes no commit, and since cluster version 5 that result is signed without a wait.
A new slot's must be exact, so since cluster version 5 it is kept in a row.
To record how far the slot has been sent was rejected: that does not say to whom.

## Test
`a_messages_position_is_after_every_earlier_commit_and_before_every_later_one`,
`a_used_slot_takes_a_position_from_any_command_of_this_cluster`,
`a_second_consumer_skips_changes_only_by_a_position_of_this_cluster` and
`a_position_of_the_original_skips_no_kind_of_change_whoever_has_used_the_slot`.

## Cost
`pg_current_wal_lsn()` reads the slots, and beside an inherited one takes a second cut. On such a slot, a made-up position that skips changes is refused.
While the clocks stand still after a fast one, its keepalives can lag by 4,096 ticks.
An emitted message in the span refuses a consumer that takes none.

## What is left
A second consumer's position from the original passes if it happens to equal one of this cluster's. Timestamps come in generations of 256 µs, so with one client updating one row in each cluster at once, 277 of 1,500 did.
The first consumer is refused even then.
That has since been ended by [a gap in the LSNs](../lsns-after-a-restore.md).

No check can tell two equal numbers apart, so the clusters' timestamps must differ. One try had each cluster begin its commits at its own offset, of up to 64 µs, in every generation.
The case then had no shared position in 4 runs, against 200 of 1,500 without. That was not kept: it changes the stamp of every commit, and has not been through the simulator or run under load.
It also only lowers the odds, since clusters that are busy, or have many partitions, would still meet. A whole fix would give a new cluster a range of LSNs of its own.
