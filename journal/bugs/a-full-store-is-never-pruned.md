# A full store is never pruned

## How it showed

A tester of outside dependencies, outside-9: a shorter `--keep` deleted nothing.

## Cause

A shipper pruned only once it had stored a volume, to keep clones from pruning. And pruning began by writing its floor.

## Fix

It is enough that the archive knows the process, or has every record of the system partition before the first that it would ship. If the floor is refused, it is written after the deletions.

## Tests and cost

`a_full_store_is_pruned_even_after_a_restart`.

## After dropped records too

A leader that has restarted and has also dropped records cannot be told from a clone. But such a clone passes for the far side of a gap anyway, and prunes once it has stored a volume. So the leader prunes if it contradicts nothing, and the store has refused its writes for 10 s.
The first try pruned only by a `--keep` that was changed while the process ran. It missed an order that came before the shipper had first read its setting.
The test is `a_full_store_is_pruned_even_after_dropped_records_and_a_restart`. The cost: a clone that has dropped records may prune its original's full store.
