# A failover within 0.3 s

## The problem

A silent machine cost a payment 0.65 s, and a fare gate waits 0.3. A shorter timeout makes needless failovers, and each copied all the node's rows before it could return.

## First, make a needless one cheap

The new backup gets only the log for a grace period, and the old replica is taken back as a learner. The primary withholds the snapshot, and not the backup, since it knows why it failed over and how long the log has grown. That needs no new message.
The grace is 10 s for silence, 3 s for a process that has ended, and nothing for a slow node or an emptied disk. Its price is that long with one complete live replica.
To lessen that, a backup whose primary is lost now fetches the rows from the old replica, if that is back.

The only changed rule of epochs is that a learner need not wait for the backup to be complete. The model allows that for any node with any disk, and finds nothing.
By itself, in the same 1,000 seeds, it took the snapshots from 8,319 to 5,724, with 2,038 readmissions.

Two things still copied rows. A new placement driver took a failover's epoch for the plan, and would have moved the partition back to the arbiter. And the backup's last request could cross the readmission.
An empty partition has no grace, so a new driver may still even out what that has shifted.

## Then shorten the silence

| Option | Why not |
|---|---|
| 230 ms, with pings every 50 | One TCP retransmission takes 200 ms before Linux 6.15, and a big statement holds a thread for longer. Not built. |
| 240 ms, with pings every 25 | That covers the retransmission but not the thread, for four times the heartbeats. Not built. |
| **Echoes over UDP, only when a pong is late** | Chosen. A thread with no other work answers them, so a busy node keeps its 0.6 s. A calm link carries one in 5 s. |

A pong is late after 30 ms, and echoes are then awaited for 80. With up to 100 ms until the next ping, that is 0.21 s. The wait for echoes is at least three times the longest recent hiccup, of the node's own timers or of that peer.
The short timeout is used only where echoes have been seen to pass, so a firewall that lets only TCP through costs speed and not stability.

| Longest wait, ms | Before | After |
|---|---|---|
| Simulator, 1,000 seeds, contended rows: power loss | 694 | 389, and then 307 |
| Pause | 675 | 396 |
| Cut off | 689 | 525, and then 333 |
| Scale simulator, Kestrel at half of the peak on 12 nodes: the hot row's machine loses power | Not run | 198 |
| Fault rig, a pause, on a crowded host: a call | Not run | 191 |

Failovers in those 1,000 seeds rose from 4,384 to 4,818.

## What is left

Rows that are contended still take over 0.3 s at times, which is not traced. A stalled disk and a stuck thread take 0.6 s as before. [A later entry](the-runtimes-targets.md) has ten minutes flat out, and real nodes at half of their peak.

## Attack

Two bugs were found: [stray echoes filled a node's memory](bugs/stray-echoes-fill-a-nodes-memory.md), and [the grace kept too much log](bugs/the-grace-keeps-too-much-log.md).
On real processes under payments, nothing was lost when a disk was emptied in the grace or as the absentee returned, when two nodes were paused in turn, or in a blackout just after a return.
One seed failed the check that no rows are copied, since an empty partition's snapshot has a clock. That no longer counts as rows.
