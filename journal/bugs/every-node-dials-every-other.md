# Every node dialled every other as it started

## How it showed
1,000 nodes on one machine, which once formed a cluster in 5 to 17 s, had not after 600 s. Each logged about 1,900 failures to reach a peer, and the kernel had 79% of the CPU.

## Cause
[The guard against slow clocks](promises-1-a-fast-clock-or-a-time-zone-expires-live-rows.md) asked every member the time, as soon as a node had the directory and every 15 s from then on, even with no table that expires.
Its cost had been counted in messages. But links are dialled on demand, so among 1,000 nodes it is up to a million dials at once, each with two greetings of 4 kB. Sweeps asked everybody too.

By reading, two things keep it going. A dial that is not answered makes a fresh attempt every 400 ms, ten in all. And a node with over 256 links closes those idle for 8 s, so each round dials them all again.
The scale simulator has no sockets, and does not run this task.

We first suspected the seeds and the failure detector's probes. A count of links pointed elsewhere:

| Nodes | Links of the median node, before | After | Until whole, before | After |
|---|---|---|---|---|
| 25 | 24 | 17 | 0.7 s | 0.4 s |
| 50 | 49 | 20 | 1.5 s | 0.5 s |
| 100 | 99 | 20 | 2.7 s | 0.9 s |

Those are single runs on a crowded host. At these sizes no dial failed, before or after, and the median node logged four lines. **1,000 nodes have not been run again,** so there may be a second cause.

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
A clock that is under a second slow is not corrected, and now holds back only nearby sweeps. So a row that it stamps may go up to that much early.
