# A bulk commit could skip the wait for the archive

Found by a tester of the standby, standby-2.

## How it showed
One client committed 2 MB at a time, to a healthy store that took 3 MB a second. Sent alone, the `UPDATE` waited. In a block, or after a small write to another partition, it did not, and the archive got gaps.

## Cause
The coordinator guessed the commit's size from its own branch, and went by its own node's queue. Either may be small while another node's is full.

## Fix
The shard that is to log the writes decides, in `transaction/src/archive/throttle.rs`. As a branch prepares or commits, it tells the coordinator to hold back the answer (`HoldAnswer`), and says so again every 100 ms while it is congested.
So a bulk writer waits without its locks, and a participant that dies holds up no answer for over a second. [Writes themselves are held](small-writers-leave-a-gap.md) if that is not enough, as it may not be before cluster version 5.

To refuse the prepare was rejected: a block cannot be retried unseen, and a statement would do its work again and again.

## Test
`a_bulk_writer_waits_for_its_answer_wherever_it_begins`.

## Cost
A new message, sent only under congestion. Otherwise each commit and prepare tests two flags.
