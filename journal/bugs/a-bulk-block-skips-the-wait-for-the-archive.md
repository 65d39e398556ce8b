# A bulk commit can skip the wait for the archive

Found by a tester of the standby, standby-2.

## How it showed
One client committed 2 MB at a time, to a healthy store that took 3 MB a second. Sent alone, the `UPDATE` waited. In a block, or after a small write to another partition, it did not, and the archive got gaps.

## Cause
The wait goes by a guess of the commit's size, from the coordinator's own branch (`Txn::archive_toll`). That may be small, or not yet written.

## Fix
The block has passed since [small writers are slowed](small-writers-leave-a-gap.md). The other form is open. The participants should report what they have written.

## Test
`tests/known-issues/cases/standby/a-bulk-commit-outruns-a-slow-store.py` shows it.

## Cost
None.
