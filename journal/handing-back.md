# Handing a partition back

**The problem.** A failover makes the arbiter the new backup, and that has no log until the new primary sends it. If the new primary was lost in
that round trip, the partition waited for it, though the replica that had been failed over from was running and had every commit. A backup
may propose only if it has all that its epoch inherited, and a recovery must hear from all three nodes. A starved cluster has needless
failovers, so there one failure was enough. `a_needless_failover_and_one_failure_leave_a_partition_serving` showed it: no primary after 5 s.

**The rule.** Every commit needs the backup. So a backup that has no record of its epoch knows that the epoch has committed nothing, and
that what it inherited is all there is. It may propose a successor that inherits just that, with another node as the primary
(`EpochState::may_hand_back`). That node leads only if its own log covers it, as any primary must.

## Options

| | Verdict |
|---|---|
| The backup fetches the rows from the former primary, and then proposes as usual | The wait would grow with the partition's size, and the backup would need a second way to get a log. |
| It names the former replica as the primary, with the same `inherits` | Chosen. No rows move, and there is no new message, so it works before `cluster finalize` too. |
| The same, with that replica's own last record as `inherits` | This would also cover a former *backup* that lacks the last, uncommitted records. But then safety would rest on its report being fresh, and on its machine not having been put back to a snapshot. With an unchanged `inherits`, a wrong report can only cost time. |

The backup learns who has the log from the answers to the recovery that it begins anyway. It takes only a node that has not restarted since it was a
replica: a restarted one may have a rehearsal's disk, whose records have the same ids.

## What checks it

- The model lets the backup name any node that has rows, whatever its log. Without the condition on records (`--without never-begun`) it loses a write.
- The mutant `never-begun` falls to `a_backup_that_has_a_commit_of_the_lost_primary_keeps_it`.
- The simulator's seeds must count `handed_back`. The first 2,000 had 28, beside 10,306 failovers.

## What is left

The partition still waits for the lost primary if the former replica has restarted, or is a backup that never got the primary's last records.
That replica was then really down or cut off, so two machines have failed within a round trip of a failover.
Nothing is lost, and the promises allow a wait for two machines. Neither case can be closed without risking an answer. A backup that lacks the last records cannot show that none of them was committed,
and a restarted replica may have an old disk or a rehearsal's.
