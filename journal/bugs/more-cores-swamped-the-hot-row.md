# More cores swamped the hot row

## How it showed

On [200 machines](../a-real-schema-on-separate-machines.md), nodes of four cores fell behind at Kestrel's peak, where nodes of one kept up. Under half as many payments ran in shares of the hot row.
The scale simulator holds that rate with either, but shows the same a little above it:

    run --nodes 200 --cores 4 --riders 400000 --rate 260000 --seconds 4 --warmup 2 --no-drain --extra-round-trip-us 1000

## Cause

1. Each shard had a whole node's first window. So a sudden load queued four times as much work at the hot row.
2. Shares could not be taken through that queue, and one job that found no share kept its shard away from them for 10 s.
3. Each shard counted only its own packets towards the threshold for aggregators. At the peak, four cores aggregated 13,800 messages a second and one core 35,600, and the busiest tunnels were at 85% and 78%.

## Fix

1. Beyond 128 nodes, shards divide the first window, down to two each.
2. The backoff from shares starts at 0.1 s, and doubles up to 10 s while they keep failing.
3. The node counts its packets, and chooses its aggregators, for all its shards.

Each cell has the jobs a second that ran in shares, of about 20,500, and the load of the busiest tunnel. The books were not checked.

| | Cores | Seed 0 | Seed 1 |
|---|--:|---|---|
| Before | 1 | 14,800, 90% | 5,600, 99% |
| | 2 | 1,900, 97% | |
| | 4 | Collapsed | |
| With the third change | 4 | Collapsed | |
| And the second | 2 | 20,400, 76% | Fell behind; stopped |
| | 4 | Collapsed | |
| **And the first** | 2 | 20,700, 85% | 20,300, 86% |
| | 4 | 20,700, 90% | **Collapsed** |
| And [the changes against overload](../metastable-overload.md) | 2 | | 20,400, 86% |
| | 4 | 20,600, 90% | 20,500, 86% |

**A wrong turn:** the first change was tried first, at the peak and with one holder of shares for a whole node. That one run was worse than before, so we put it aside.

## Test

`more_cores_may_not_send_a_partition_more_first_work`, `shares_are_soon_used_again_after_each_bad_second` and `a_node_asks_for_aggregators_by_the_packets_of_all_its_shards` were each seen to fail without its change.
Nothing was run again on real machines.

## Cost

Narrower windows hold more back as a load begins: with two cores, seed 0's first second had a p99 of 568 ms, against 148 without them. A job that no share can serve is tried there seven more times by each shard.
