# A deferred trigger was given part of a row

## How it showed

A transaction updated a row that has a deferred constraint trigger. Before it committed, it or another session replaced the trigger's
function. The new function saw NULL in each column that the old one did not read, and after an addition the old value in `NEW` too.
What it wrote from those was committed.

## Cause

An update by key decodes only the columns that its triggers read, and keeps its escrow lock if they read no column that it adds to.
That is decided when the update is planned, but a deferred trigger's function is looked up at the commit.

## Fix

An update that takes an exclusive lock gives a `DEFERRABLE` trigger whole rows. An addition keeps its escrow lock, and its event says
which columns it has (`execute/partial_rows.rs`). If the function reads another when it fires, the transaction fails:
with `40001`, or with `55006` if it has changed the schema itself.

Partitions mark events from cluster version 3 on. Until then the coordinator does, by what the function reads when the event is deferred.
A coordinator that runs 0.2 does neither. So while any member runs it, this release refuses with `0A000` to replace the function of a deferrable `UPDATE` trigger by one that reads more columns.

## Test

`partial_rows.rs` among the engine's tests, and the end of `sql/deferred.slt`, which logged `(,,)` for the old row without the fix.
For the refusal, `a_deferred_trigger_reads_no_more_while_the_previous_release_runs` in `make test-upgrade`.

## Cost

PostgreSQL would commit those transactions. To replace the function after an addition in one transaction, first run `SET CONSTRAINTS ALL IMMEDIATE`.
Until the cluster is upgraded, any update may be refused so if a newly read column was NULL, or if it changed nothing.
If 0.2 runs both the replacement and the update, no code of this release has a say, and the bug remains: `an-old-node-replaces-a-deferred-trigger.py` among the known issues.
Each such event looks through its function's plans once more, which has not been measured.

## What failed: additions queued

At first every `DEFERRABLE` trigger counted as reading every column. So additions took an exclusive lock, which broke promise 53:
blocks queued for a hot row, and those that took two in opposite orders deadlocked. `additions_that_fire_a_deferred_trigger_do_not_queue` shows it.

Commits in 2 s under that fix, by 16 clients of three nodes, with a trigger that reads only the key. One run each, of a test build on a crowded machine, so only the ratios count.

| Each transaction adds to | `NOT DEFERRABLE` | `INITIALLY DEFERRED` |
|---|---|---|
| One row, in one message | 7,920 | 8,060 |
| One row, in a block of three messages | 3,318 | **602** |
| Two rows in either order, in a block | 2,296 | **202**, and as many `40P01` |
