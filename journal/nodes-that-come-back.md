# Nodes that come back

## The problem

Two things copied every row of a node that was about to return with all of them.

- **A crash.** The grace after a process ended was 3 s, and 30 GB take 28 s to replay.
- **A planned restart.** The only way was a drain, which moved 5.7 GB for a node of 4 GB, and SIGTERM then cut the node's open
  transactions. By arithmetic, 200 nodes would take 17 to 40 hours.

## The rule

A node that is known to be coming back has a grace with a deadline. Meanwhile its partners keep the log for it, the arbiter has that log
on a second disk, and the placement driver keeps the node in its plan. No step is new: a planned restart is a swap, a failover by the
primary, and the readmission that a needless failover already had. So no rule of epochs or recovery changed, and the model of epochs is as it was.

## Options

These were judged by reading the code. Only the chosen ones were built.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where a planned restart is recorded | Soft state, which the node repeats to every member | A member state in the directory. Recoveries read those states to decide whom to wait for, so a mistake would cost safety. Losing soft state costs a copy. |
| Who is told | Every member | Only partners. In a zone's restart they would make one leaving node after another their arbiter. |
| How a replaying node says so | It answers the failure detector's UDP echo with another word | Peer links need a running node, and a node does not know its partners before it has replayed. HTTP would need a client and credentials in every node. A longer fixed grace would leave a dead node's partitions with one replica for minutes. |
| When the arbiter takes over | Before the node stops | After it. That needs no code, but each commit would wait for the failure to be detected. |
| What bounds the kept log | The limits that a backup without room already has, and any pressure from rebuilds | A reservation in the ledger. Capacity is derived from the process's measured memory, so the log would count twice. |
| What a drain does to sessions | Nothing until SIGTERM | Closing them at once. Programs that follow 0.5's manual stay connected to a drained node. |

The longer grace ends at the first level of pressure, and not at the second as the short one does. At the second, writers are held until the rows have been copied.

## Two wrong guesses

- **That 57P01 could follow the last answer at once.** Rust's `postgres` driver then reported it as the result of a `COMMIT` that had succeeded, in 10 runs of 12.
  A payment would have been taken for refused. The error now answers the next request, or comes after a second's silence.
- **That empty partitions were why a zone's restart still copied rows,** up to 171 partitions of 171. They are now waited for too, but that was not the cause. The placement driver planned a detour
  to a better arbiter from the grace's placement, once the zone was up. So a replica that had just been taken back was replaced, and then moved back. No detour is now planned from a failover's placement.

## Measured

Debug builds on one overloaded machine, with 32 partitions and two clients a node, half of them in `BEGIN … COMMIT`. Each figure is from one run,
so trust the counts and not the times. Larger nodes are [below](#at-4-gb-a-node).

| Case | Chunks of rows copied | Payments | p99, ms |
|---|---|---|---|
| No restart, 4 nodes, 50 MB of rows | 0 | None failed | 20 |
| Drain and restart, 0.5 | 1,025 | Both of the node's connections broke | 47 |
| Planned restart of a node; of the placement driver's | 0; 0 | None was cut. Each of the node's sessions got 57P01 between two | 23; 22 |
| No restart, 6 nodes in 3 zones, 10 MB | 0 | None failed | 25 |
| Planned restart of a zone by address, twice | 0; 0 | As for a node | 30; 37 |
| A crash whose replay was slowed to 7 s, 150 MB, 0.5 | 1,705 | | 54 |
| The same, with the grace | 0 | | 25 |

A planned restart took 5 to 6 s, of which 3 s was the notice to load balancers. With three zones a rolling restart is three of those, plus three replays, whatever the number of nodes.

These faults were also tried during a planned grace, and no acknowledged payment was lost: the deadline passing, a partner's crash, a partner's disk emptied,
the absent node's disk emptied, and rewriting every row six times. Each ended in a copy of some or all of the rows.

## One restart at a time

Each command checked that the cluster was whole, and then gave its orders. Three that started together on three nodes all passed, and no node could hand over. All refused logins until the timeout.

| Option | Verdict |
|---|---|
| Announce, look for other announcements, and back off | All nodes would still fail `/readyz` for a moment, and all commands might back off |
| The placement driver admits restarts | It changes during the very restarts that it would admit |
| A row in the directory | A new stored format, for state that must lapse by itself anyway |
| **A lease from the member whose name comes first** | Chosen. The cluster must be whole, so that node answers and every command picks the same one |

The lease covers only the check and the handover. After that the nodes' own announcements refuse the next lease, and once they are down the cluster is not whole. So the first member may itself restart, and forget the lease.

A node now runs its installed program with `--version` before the handover. To look for the file was not enough: after a failed `exec` of half a download, a node can only exit.

We took it that `cluster remove` would end the grace of a node that never returns. A test showed that it waited for the whole grace, up to an hour, with one replica. Only an active member now counts as restarting.

The checker has planned restarts as three faults: alone, with kills in the grace, and with an emptied disk in the grace.

## Copies on a crowded host

The test of a zone's restart once saw rows copied, in a full parallel run. Neither 230 repeats nor another 100 at a load of 85 showed it again, so **which cause it was is not known**.
We ran the restart in the replication crate's test cluster instead, with links that hold their packets at random, and printed why each request for rows was served.

| Why rows were sent | How often | Now |
|---|---|---|
| The primary found itself degraded. That takes no other node's judgment, so a stall of a shared disk is enough | 14 seeds of 20, with holds of up to 120 ms | While the absent replica is expected, slowness ends the grace only after 20 s |
| The new backup took its primary for slow, and asked the restarting node | Not counted apart | The same rule |
| A request came after its sender had lost its role. Only the arbiter's were ignored | Often a single chunk, with holds of up to 500 ms | For a second after a change of epoch, only a replica or the learner gets rows |
| A node was failed over from, or taken for dead, during the grace | 72 seeds of 400 still copy, with holds of up to 60 to 550 ms. None of the 100 at 60 ms does | Unchanged: that is a second fault |

We had guessed that a late request would cross the swap that follows a readmission. With every packet repeated 0.9 s later, 20 seeds copied nothing. Nor did the first balancing copy a row in any seed that we looked at.

Waiting out a slow node for the whole grace was rejected, since that may be an hour. A copy that begins after 20 s is still given up when the replica returns.

A node now also takes the orders of only one command at a time. A command that had been paused past its lease used to call off its successor's restart.

## At 4 GB a node

Three nodes of two cores, 16 partitions, and 500 payments a second, with logs in memory. The host had a load of 55 to 90 on 32 cores, and each figure is of one run. So trust the bytes and the CPU seconds. No payment failed.

| | 0.4 GB a node | 4 GB | Release 0.5 at 4 GB |
|---|---|---|---|
| Sent while a node crashed and came back | 1 MiB | 7 MiB | 4,299 MiB |
| Sent during a planned restart | 3 MiB, with logs on disk | 9 MiB; 11 for another node | 5,703 MiB |
| The median second's p99 then, and before | 42 and 29 ms, on disk | 11 and 12 ms; 15 and 13 | |
| That restart | 8 s | 29 s; 35 | 76 s |
| A replay of bulk inserts | About 1 s | 21 to 32 s, and about 40 CPU seconds | |
| `backup` | 175 MiB a second | 96 MiB a second, and 47 MiB for each of the nodes' CPU seconds | 13 MiB a second |
| The median second's p99 then, and before | 34 and 6 ms | 51 and 13 ms | |
| Splits | 30 and 36 MiB a second, on disk | One partition of 374 MiB in 6.3 s, and all 16 within 43 s | 192 s for the first wave |

The replay was the worst miss. It spent 45% of its samples descending trees, since a commit of over 1 KiB did not overlap its rows' cache misses as small ones do. Now it does.
On a log of 850 MiB, in debug builds, the descents took 3,200 samples for 5,900. User CPU was 5.2, 7.4, 9.4 and 8.5 s, against 8.3, 7.7, 10.7 and 11.6 in the runs just before each.

A log of checkpoints, of 6.4 GiB on a disk, took 25 s and 12 CPU seconds to replay, and 14 and 17 s to read. Logs of inserts at 0.4 GB took 4 to 5 times as long as reading them. **The target of 1.5 times was not met on this host.**

Dealing only the partitions that have rows among the replay's threads was built too. The threads were already even on the log of inserts, so it was dropped.

A backup's profile on the nodes is flat: nothing takes over 7%. Six free cores would give 280 MiB a second, by arithmetic.

## What is left

- Release 0.5 cannot announce a restart, so the upgrade from it still drains.
- A partition has one complete replica running during the grace. If that node fails too, the partition waits for either. If its disk is lost, the absent node's rows and the arbiter's log are enough.
- Where UDP is blocked, a replaying node has the short grace.
- The timers of the short grace remain, since they cover a node that has said nothing.
