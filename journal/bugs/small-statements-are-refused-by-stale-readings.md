# Open: small statements get a needless `53200`

Found by a tester of memory and locks, room-3 and room-4.

## How it shows
Once connections have taken a node past 7/8 of its limit, a small sort is refused for as long as it is retried. A 1 MB insert just after one of 23 MB is refused on half-empty nodes. 0.4 has both.

## Cause
By reading: `Gauge::tick` renews `at_rest` only when no statement has asked, and refused ones ask too. New rows are credited only at the next check.

## Fix
For room-3: near 7/8 of its limit, a node also renews `at_rest` at a check when no big or long statement is under way. That lets statements work only up to 15/16 of the limit, or 31/32 on a full node. It has no known cost.

## Test
`statements_that_keep_asking_get_working_memory_after_a_lull`. The tester's case had all 100 reads refused, and passes with the fix.

## What is left
Nothing was changed for room-4. Its case showed in none of 60 clusters on a busy machine, 24 of them with the code that had it.
It probably needs both inserts within one check. Crediting rows as they are logged might mend it, but that could not be tested.
The case did not show in six more runs of 0.6 either, and was deleted.
