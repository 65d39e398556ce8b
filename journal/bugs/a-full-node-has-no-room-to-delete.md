# A full node has no room to delete

Found by a reviewer of the documents, listed-35 and listed-63, and by a tester of the core, tally-5.

## How it showed
A node of 256 MiB that was full refused to delete 20,000 rows. Expiry of a published table took it to 299 MiB. It refused a cleanup that took an advisory lock, locked a table or notified.

## Cause
- Rows were refused only once resident memory was over the limit, so whatever a delete needed came on top.
- Expiry's excess had been put down to its events. But the case deletes nothing: it was the lists of rows that wait for a slot, up to a million for each table and partition.
- A delete made all its rows' changes as one batch.
- Locks and notifications are rows, and counted as data.

## Fix
- A node is full a sixteenth below its limit.
- Those lists are encoded, and take an eighth of the free memory or a 256th of their table's size.
- Where half of the memory is in use, a delete without triggers or a join changes 512 rows at a time.
- A full node's partitions each take 16 kB of locks, and the system partition 1 MiB with its notifications.

## Tests
`budget::full`, and `a_full_node_takes_locks_and_notifications_but_not_without_end`.

## Cost
That node holds 529,000 rows, and not 576,000. One that was nearly full refuses new rows once it is upgraded. On a full node, a published table's backlog takes several sweeps.

## It still passed its limit by 2%
In CI, `rows_that_wait_for_a_slot_take_no_node_past_its_limit` found 257 MiB of 256, and later runs up to 262. Most of the excess was free memory: the allocator kept free pages for 4 s, and each thread kept some of its own.

| Change, each with those above it | Peak of expiry, MiB | Of deleting 20,000 rows |
|---|---|---|
| None | 258 to 262 | 255 |
| Near the limit, free pages are returned at once | up to 253, in 21 runs | 248 to 250 |
| A full node under 512 MiB has its threads return theirs at every check, and the lists take a 256th of their table and not a 64th | 246 to 251, in 24 runs | 247 to 248 |

That costs page faults near the limit, and more sweeps for a published table's backlog on a full node.

## What is left
A full node refuses a `DELETE` of 100,000 rows. It took 30,000 and mostly refused 40,000 before those changes. No reserve is enough for one of any size, which would have to delete by ranges.
The case is `tests/known-issues/cases/overload/a-full-node-refuses-a-big-delete.py`.

A node looks at its memory five times a second, so a quick load can take a very small one past its limit as it fills: to 170 MiB of 160 in `a_node_that_is_full_can_be_backed_up`.
