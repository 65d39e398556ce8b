# A recovery's leader hands over its log

## The problem

A new backup replica that has no room keeps only the log. If its primary then crashed or lost its disk, that log could be the latest, so its node led the recovery. It fetched the rows, whatever its memory limit.

## The options

| Option | Against |
|---|---|
| Wait for room | The partition stays down, though every disk is there. |
| Let a leader propose another node as the primary | It changes the rules of recovery, and their model. |
| **Send the log to a replica that has the rows** | That replica must still be allowed to follow the log's epoch. |

Recovery ranks its answers by their last records, and then by whether they have rows. So once the receiver has the log, it leads by the rules as they were.
It takes records only as a learner of that epoch could have, from messages that came late, and it acknowledges none. One guard is new: a restarted node takes them only if its own last record is lower.

It is always tried first, and not only without room. That needs no size of the rows, which a restart forgets, and the simulator reaches it: 300 seeds took a log 31 times, and asked for rows 3 times.

## What is left

A replica that has promised a later epoch, in a recovery that was cut short, cannot take the log. After 2 s without progress the leader asks it for its rows, and takes them without room.

## In the model

With `--log-handover`, any copy without rows may offer its log once in a run, and any complete copy may take it a record at a time, however late.
That held in all 6.8 million states of `--nodes 3 --strays 1 --kinds restart,empty-disk`. `make test` has a smaller bound, and random walks on four nodes.

| Without | Steps | What breaks |
|---|--:|---|
| `take-only-later` | 16 | A late offer replaces a saved record of the next epoch |
| `take-unsettled` | 14 | A disk has a committed record that the next epoch has dropped |

The first removes two guards: that the receiver is behind, and that it has promised no later epoch. Without either alone, 4 million states of random walks showed nothing. Nor did they if the receiver does not note the epoch.
