# A statement that read many wide rows made healthy nodes fail over

## How it showed

A query, an `INSERT … SELECT` or a `DELETE … RETURNING` that brought 150 MB from one partition caused up to 11 failovers, on a busy machine.
So did a scan of 150 MB of the transaction's own writes. Both were found beside transactions-3.

## Cause

A job's reply was one message, which was copied whole several times within a turn and kept the heartbeats behind it. A scan copied all of
the transaction's writes in its range in one turn.

## Fix

A reply of over 1 MiB goes in parts, four at a time (`participant/big_replies.rs`). Its buffer grows with pauses.
A scan takes a turn for each MiB of its own writes. A
branch with a few wide rows gets a turn of its own to end in, as one with many rows does.

## Test

`a_big_reply_travels_in_parts_and_is_whole_even_if_one_is_lost` and `a_scan_of_many_of_its_own_writes_takes_many_turns_and_shows_them_all`,
in `transaction/src/tests`. Both fail without the fix.

## Cost

A big reply takes a round trip for each 4 MiB; not measured. Its messages are new, and are sent from cluster version 3.
