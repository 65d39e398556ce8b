# A lock that was only waited for closed a cycle

## How it showed
Beside `DROP INDEX`, about one in 25,000 blocks that locked hot rows in order got `40P01`.

## Cause
A change that has given its locks back waits for the stragglers in all partitions at once (`Op::Await`). It asks for each lock, and frees it when its task next runs.
A probe that was handled between the grant and that run found the change holding one partition while it waited in another. That wait does not give way, so the youngest block was the victim.

## Fix
Such an instant lock is freed in the same call that grants it (`Primary::wake_all`), so no probe can see it. `wait_for_writer` takes its lock in the same way.

## Test
`a_lock_that_is_only_waited_for_closes_no_cycle`, in `transaction`, delivers the probe with the release. It fails without the fix.
On real nodes, twelve clients beside an index that was made and dropped had 3 victims in 62,000 blocks before, and none in 141,000 after.

## Cost
None. No format changed.
