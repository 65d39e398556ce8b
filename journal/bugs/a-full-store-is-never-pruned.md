# A full store is never pruned

## How it showed

A tester of outside dependencies, outside-9: a shorter `--keep` deleted nothing.

## Cause

A shipper pruned only once it had stored a volume, to keep clones from pruning. And pruning began by writing its floor.

## Fix

It is enough that the archive knows the process, or has every record of the system partition before the first that it would ship. If the floor is refused, it is written after the deletions.

## Tests and cost

`a_full_store_is_pruned_even_after_a_restart`.

## What is left

A leader that has restarted and has also dropped records cannot be told from a clone. It does not prune until it has stored something.
