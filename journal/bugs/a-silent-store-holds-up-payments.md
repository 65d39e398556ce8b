# A silent store holds up payments, and a promotion

## How it showed

A tester of the archive's fixes found three bugs that those had made. With a store that takes connections and never answers, payments got 53200 for 9 to 18 s (vault-1), or waited 13 s (vault-2). A promotion hung if the store was lost as the standby crossed a gap (vault-4).

## Cause

Silence became an outage only after 30 s, and until then backlogs could take half of the memory. A bulk writer waited for the store before its commit, with its locks. A load saw its cancel only between requests, each of which is tried for five minutes.

## Fix

A store that is 3 s late is away once under a quarter of the memory is left. A bulk writer commits, and only its answer waits. A cancel ends a load at once.

## Tests and cost

`a_late_store_costs_records_only_if_memory_is_tight`, `bulk_writers_wait_for_a_store_that_they_outrun` and `a_cancel_ends_a_reading_that_waits_for_its_store`. A slow store can again get a gap from a node that is nearly full; [a later fix](small-writers-leave-a-gap.md) has narrowed that.

The first try took a shard's share of the free memory for the node's, and dropped records on several cores.
