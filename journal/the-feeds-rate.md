# What limited a slot's rate

**The problem.** On [200 machines](where-the-time-goes.md#what-else-it-showed) the feed's reader fell over a minute behind, and 13 to 29 s at half the rate. Its node sent 17 to 30 MB a second.

## The cause: a round trip for each chunk

Those bytes were the stream to the consumer, which had a machine of its own. By `pgoutput`'s format, a payment of Kestrel's is about 107 bytes of `Begin` and `Commit`, 140 for each entry and 98 for a ledger's row.
That is about 290 bytes on average, so the peak needs **60 MB a second,** and half of it 32. These are computed, not measured.

Before each chunk of 384 kB the sender fetched a fresh catalog, to see that the role might still replicate. That waits for a backup, and nothing was sent meanwhile.
A backup took 8 ms to answer on the median machine and 22 on the 90th. One chunk in 13 to 22 ms is 17 to 30 MB a second. On one machine the trip is a fraction of a millisecond, so no earlier run showed it.

Three real nodes had a proxy that delayed their links. `pg_recvlogical` drained 154 MB in rows of 1 kB, three times with each build. The times include starting the stream.
The older build was optimised, and the newer ones were debug builds. The host had two to four times as many runnable threads as cores.

| Added to a round trip | Before, MB a second | One fetch for all ready chunks, and the new merge | And asking ahead |
|---|---|---|---|
| Nothing | 89; 98; 75 | 74; 65; 59 | Not run |
| 14 ms | 17; 17; 15 | 47; 47; 45 | 42; 46; 39 |
| 40 ms | 7; 7; 7 | 26; 24; 25 | 26; 26; 29 |

| Option | Against |
|---|---|
| Check on a timer | A role that has lost its right would be sent later changes |
| Check once for each round of the merge | A reader that is behind has many small rounds |
| Larger chunks | A shard copies one in a turn, and payments wait for that |
| **One fetch for up to 16 chunks that are ready** | A slot may hold 12 MB more. The rule is the same: the catalog is later than the chunk |

The ceiling is now 6 MB a round trip, or 280 MB a second at 22 ms. **It has not run on separate machines,** and whether one of their tunnels can carry 60 MB a second beside its node's own packets is not known.
Its node also receives every event, so Kestrel's peak may need [several slots](../docs/using/change-feed.md#several-consumers-for-one-table) on such machines.

## A wrong guess: the merge

We first blamed the merge. Each round waited for the slowest of all partitions, and gave each a page of 16 kB. But Kestrel publishes no hot row, and its partitions have about 10 kB a second each.
On 200 simulated nodes the old merge was never more than 1.3 s behind, through a zone's loss, and the new one 1.5 s (one seed). The simulator has no sender, which is why it never showed the lag.

The guess did find another limit. An idle partition answers only when it next closes a timestamp, every 50 ms, and it was asked in every round. So among 1,024 partitions or more, a busy one could yield only about 320 kB a second.
That is one tenant's 3,000 small rows. Three rules remove it:

- A reader that is behind waits only for the partitions that hold it up. Other requests outlast their round.
- Partitions share 16 MB more of pages, in proportion to what they have lately yielded, up to 256 kB each.
- A partition that has more is asked for its next page while the last is decoded. **That showed no gain above,** where the host's CPUs and the consumer were the limit. It is for a reader whose fetching and decoding each take half of the time.

A reader that has caught up still makes whole rounds. Asking each shard again as soon as it answered would close timestamps four times as often, which payments would pay for.

In a simulation with 1,024 partitions and round trips of 8 ms, one partition's backlog of 4 MB took 1,569 round trips, and now takes under 100.
