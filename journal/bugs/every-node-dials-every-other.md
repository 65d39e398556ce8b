# Every node dialled every other as it started

## How it showed
1,000 nodes on one machine, which once formed a cluster in 5 to 17 s, had not after 600 s. Each logged about 1,900 failures to reach a peer, and the kernel had 79% of the CPU.

## Cause
[The guard against slow clocks](promises-1-a-fast-clock-or-a-time-zone-expires-live-rows.md) asked every member the time, as soon as a node had the directory and every 15 s from then on, even with no table that expires.
Its cost had been counted in messages. But links are dialled on demand, so among 1,000 nodes it is up to a million dials at once, each with two greetings of 4 kB. Sweeps asked everybody too.

By reading, two things keep it going. A dial that is not answered makes a fresh attempt every 400 ms, ten in all. And a node with over 256 links closes those idle for 8 s, so each round dials them all again.
The scale simulator has no sockets, and does not run this task.

We first suspected the seeds and the failure detector's probes. A count of links pointed elsewhere:

| Nodes in a new cluster | Links of the median node, before | After |
|---|---|---|
| 25 | 24 | 17 |
| 50 | 49 | 20 |
| 100 | 99 | 20 |

At these sizes no node failed to reach a peer, before or after, and the median one logged four lines. We took 100 nodes to start three times faster, but a second run showed that to be the crowded host: 2.7 and 0.9 s before, 0.9 and 1.1 after.
**1,000 nodes have not been run again.**

## Still open: a restart
When a whole cluster is stopped and started again, every node still links to every other: 49 of 49, and 99 of 99. By reading, that is recovery's roll call (`call_roll` in `replica/recovery.rs`): the leader of each partition
asks every active member whether its epoch had a successor. It guards against old disks, so it cannot ask a sample. The 100 nodes served again after 2.3 s, and logged 1,525 failures to reach a peer (4,317 before; one run each).

Try first to pace it, which changes no rule: let a node have only some tens of unanswered peers, each starting at its own place in the ring. Then gather the answers through the collectors of `cluster/reports.rs`.

## Options
| | |
|---|---|
| Compare only if a table expires | `production` has one |
| Ask the placement driver for the median | A new message, and one more thing to fail over |
| Go by a sample's median | With a third of the clocks slow, one in eight of those would not be corrected |
| **Ask a sample, and everybody only if one of it is ahead** | Built |

## Fix
A node asks eight neighbours on each side, in the ring of ids. If one is over a second ahead it asks all, as before. It reads its own clock after the answers, so overload cannot set that off.
A write also asks all if no neighbour has ever answered. A sweep asks the neighbours and its backups. Up to 17 nodes, nothing changes.

## Test
In `server/tests/expiry.rs`, `comparing_clocks_and_sweeping_do_not_connect_every_node_to_every_other` counts links among 48 nodes, and fails without the fix.
`a_slow_clock_is_corrected_though_most_of_its_neighbours_are_slow` fails if a node goes by its sample alone.

## Cost
One fast clock makes 16 nodes ask everybody, so where many clocks are wrong the storm can come back. A slow node is not corrected if every neighbour that answers is as slow.
A clock that is under a second slow is not corrected, and now holds back only nearby sweeps. So a sweep that has not asked every node goes by a second earlier.
