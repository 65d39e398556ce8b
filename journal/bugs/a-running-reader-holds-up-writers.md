# A block's running query held up writers

Found by a review of the known issues, listed-53. Partly fixed.

## How it showed
After a plain `BEGIN`, as most drivers send it, a report held up the writers of its rows for as long as it ran.

## Cause
A reader [gave way](../idle-readers.md) only between statements.

## Fix
No client has seen anything of a block's first statement. If that only reads, and a writer waits for it after it has run for a second, it is run again on a snapshot.

A quarter of a second, as for an idle reader, was rejected. A payment's first read can wait that long in a crowd, and on a snapshot its write would fail.

## Test
`a_blocks_first_query_gives_way_to_a_writer_while_it_runs`, in `server/tests/sessions.rs`.

## Cost
The query starts again, once. Its block gets `40001` if it then writes, as after any giving way.

## Since
A later statement [gives way too](../running-readers.md).
