# Ordering the feed by tickets

## The problem

Each published commit asked partition 0 for its timestamp with all its locks held, and every cut stopped that. 200 simulated nodes held 169,000 of 220,000 transactions a second.
Each stamp also took a microsecond, which is no use beyond a million a second.

## The clock

It heads every packet, in the 8 bytes that had the sender's logical time, and every record, in 9 bytes that log shipping does not look at. A partition's last record replaces its ceiling's row, except at the oracle.
It stays at 64 bits, so that slots' positions keep their meaning. A *generation* is 256 µs of it, and one bit of a packet says whether the oracle has opened the sender's.
Nodes stop following their physical clocks while generations arrive. That only saves trips: a commit in a generation that is not open fetches another ticket.

## Options

| | For | Against |
|---|---|---|
| The oracle's stamp, under locks | Simple, and unique | See above. It is kept for wide commits, the catalog, and a commit whose tickets were outdated three times |
| The oracle's stamp, fetched early and validated | No new numbering | Hot rows would fail nearly always. Not built |
| Tell the oracle afterwards, and hold the answer | No generations | A reader can see the commit before the oracle has. Not built |
| Number commits after they unlock, as Scalog does | Hides a tap's trip too | The oracle must log every commit's place. Not built |
| A ticket as the writer begins | One request serves a shard | **Breaks promise 25** |
| **That, and marks on locks** | Keeps it | A commit that follows a reader closely fetches a ticket under its locks |
| No tickets (`real_time_order = false`) | No trip | Real-time order rests on the clocks. Off by default, and not timed |

## Wrong guesses

**"A ticket at the beginning is enough."** An earlier model compared only pairs of writers. The promise's check also places readers in real time: B takes a ticket, A commits, a reader begins and reads a row, and B overwrites it.
B must follow A, and nothing has told it. The race `ReaderBetweenTickets` shows this on its first seed when marks are taken out. Snapshots and failovers are readers in the same way.

**"The fallback is rare, so it may be crude."** The oracle's own stamps took its clock into generations that were not open. Packets spread that, which outdated every ticket, which caused more fallbacks.

**"A slot can trim by generations, and keepalives will do the rest."** A consumer that acknowledges only commits then kept its last rows from expiring. So a generation's last commit ends with the generation.
In an idle cluster its `COMMIT` comes about 100 ms later for that.

## Measured

`published` on 200 simulated nodes, offered 220,000 a second, with no consumer. One seed and two timed seconds each.

| | Held | Cross-shard p99, ms | Fallbacks a second |
|---|--:|--:|--:|
| Tickets, as first built | 128,000 | 6,653 | 121,000 |
| The oracle's stamps kept out of its clock | 205,000 | 1,393 | 5,000 |
| Shards wait 300 ms for their relay, not about 40, before they ask the oracle | All of it | 642 | 680 |
| No publication, for comparison (unfinished transactions not counted) | All of it | 400 | |

A tap's median is still 55 ms against 15, and a cross-shard payment's 62 against 32. A shard has one ticket under way at a time, at each of two levels, and the oracle's machine is nearly saturated by packets.
A tap holds its locks while it waits. 1,000 nodes were not run.

The model (`crates/simulator/tests/tickets.rs`) has 2.9 million states, and a counterexample for each of its eight rules. Shares and splits are in it only as a row that arrives without its marks.

## Ties

At first stamps of different shards could be equal, and a slot numbered a generation's commits by counting them. [That was wrong](bugs/counted-lsns-depend-on-the-reader.md), and each partition now has a lane of its own.
The figures above are from before lanes.

## Serving slots

A slot leaves one request with each shard, which answers when its partitions have *closed* a new timestamp. They do that every 50 ms at most, with one record and one confirmation for all slots. Before, each slot's poll cost both, in each partition.
A request still lists each partition's position. A share still asks every shard, since an update that moves a row's key is filed in the new row's partition. The gain has not been measured.

## Attack

- [Counted LSNs depended on the reader](bugs/counted-lsns-depend-on-the-reader.md), and commits without tickets stopped following their clocks after each stamp of the oracle. Both are fixed.
- [A block in one partition kept an old ticket](bugs/a-block-commits-with-an-old-ticket.md), which broke promise 25. The model has no statements, so it could not show that.
- The simulator's check had let stamps tie. It again demands that no two commits share a number.
- The simulator never read closed timestamps, had no relays, and seldom asked the oracle for a stamp. Now a third of its reads, a quarter of its nodes and one writer in twelve do.
- Races now aim at `oracle-undecided`, `ticket-generation`, `ticket-delegated` and `ticket-confirmed`.
- `vote-clock` and `cut-timestamp` are caught only because they also take the clock off the packets, which makes their own rules redundant from version 4.
- Unlogged readers, blocks that skip a confirmation and replicas that change shards were read, with no finding: each ends in an unlock or a new term, and both leave marks.
- Open: partitions never filter by share, in 0.3 either. `Sent::share` looks for a function named `=`, and the binder makes an `Op::Compare`. The reader filters, so answers are right.
- Open: `make check-splits` did not finish on a host with six times its load. After `add-and-kill`, moves took 10 to 27 s each, and the cluster was not whole in time. It stalled at that step before lanes too.

How tickets travel has since been [rebuilt](a-real-schema.md), which also settled the shares.

## Attack on tickets in one round trip

Reading found nothing against the two replicas' answers, the ceiling that runs ahead, relays, or trimming by range. An oracle that is deposed between the two answers gives only what is below its successor's start.

- No seed has the thousand partitions at which a ticket opens several generations. That rule now has a test and the mutant `ticket-range`, and the checker passed with 2,048 partitions.
- 2,000 seeds with a feed passed, half of them with several shards a node. So did the checker with a feed, reports and three restores.
- The partitions' filter for shares had never run before. Three shares together gave each row once for 28 types of key, buckets, a partitioned table, and a change of distribution between two inserts.
- On 13 nodes, which then used relays, every promise held in two runs. In the first, on a host with seven times its load, the cluster was not whole in time after a cut. Links between healthy nodes had gone silent as the cut began, though no event loop was late.
  The likely cause is the checker's own network, which at the first cut reads `/proc/net/tcp` once for each link before it passes anything on. That was not confirmed.
