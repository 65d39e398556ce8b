# Small writers that outran the store left a gap

Found by the author of the fixes for archive-1 and vault-1, as what those left.

## How it showed
Eight clients updated rows of 60 kB while the store took 15 s for a segment. The backlog passed half of the memory and was dropped. A node with a quarter of its memory left dropped it after 3 s.

## Cause
Only commits of over 256 kB waited, and only from a fixed eighth of the memory, which a fuller node never reached.

## Fix
Congestion has two degrees, both measured against the memory that is left. At the first, bulk writers wait as before. At the second, every writer's answer is held for 1 ms for each 8 bytes.
That slows a client to 8 kB/s, and bounds a payment's wait even if the store is silent, which [an unbounded wait](a-silent-store-holds-up-payments.md) did not. A late store counts as away only with under a sixteenth of the memory left.

## Test
`small_writers_are_slowed_by_a_store_that_they_outrun`, and `a_late_store_costs_records_only_if_memory_is_tight`.

## Cost
Payments did not wait for the archive at all. Now one of 800 bytes is answered about 0.1 s late where a gap was about to open.

## What is left
Clients so many that 8 kB/s each outruns the store still cause a gap. The other choice is to refuse their payments. A writer is slowed only by its coordinator's node.
