# The mark of a missing witness refuses current disks

Found by a tester of the fixes, witness-1 and witness-2.

## How it showed
- witness-1: three idle nodes were stopped 1.5 s apart, and started. Every partition was refused.
- witness-2: one machine was lost, and a second restarted. Once the first was emptied or forgotten, every partition was refused, though the third had never stopped.

0.4 serves in both cases.

## Cause
[The mark](two-snapshots-from-after-a-failover-serve-old-rows.md) makes a node answer recoveries as one whose log may be old.

## Fix
For witness-2, the mark no longer counts where the epoch's other replica has answered since, in the incarnation that the epoch names. The epochs' model and the simulator have neither the mark nor this rule.

witness-1 is open. Those disks look the same as snapshots that lack later commits, so the mark was kept: old rows are worse than a wait. Marking a disk only before a client's first write without a witness would spare idle clusters, but not busy ones.

## Test
`a_lost_machine_can_be_forgotten_though_another_has_restarted` in `server/tests/restarts.rs`. `tests/known-issues/cases/witness/nodes-stopped-in-turn-do-not-serve-again.py` is expected to fail.
