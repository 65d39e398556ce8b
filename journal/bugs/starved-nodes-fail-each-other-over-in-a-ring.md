# Starved nodes failed each other over in a ring

## How it showed

On a host at a load of over 100, three nodes failed each other over as slow every 2 to 8 s, for as long as the run lasted: 1,446 failovers of partitions in 90 s.

## Cause

Only a healthy node acts on a degraded one. But a node that has lost its roles is idle, waits for no processor, and is healthy within seconds. It then took the roles of the next, and was starved again.

## Options

- A longer hold-down in the placement driver would not help: a failover makes the arbiter a backup without asking the driver.
- Keeping a starved node marginal for a minute would also keep a machine that has really recovered from its roles for that long.

## Fix

A node that was short of CPU in the last 20 s, and hears that a peer is not healthy, takes the whole cluster to be crowded for a minute (`net/health.rs`).
It still reports its true health. But it judges peers as a starved node does, by whether they lag far behind it.

## Test

`nodes_that_are_starved_in_turn_do_not_fail_each_other_over_in_a_ring`, which was seen to fail without the rule in `is_healthier_than`. The ring has not been tried again on real processes at such a load.

## Cost

The first round of failovers still happens, since a node that has never been starved cannot know. In a crowded minute, a machine that is only short of CPU is kept.
