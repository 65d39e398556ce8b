# A node's stale archive setting deposes a cluster, or spares a node

Found by a tester of the fix for listed-8, failures-2, -3, -4, -6 and -7. Only failures-4 was in a release, as part of listed-8.

## How it showed
- A node that had been paused (2) or drained (6) found the mark in an archive that the cluster had left, and stopped the whole cluster.
- A node that was paused (3) or drained (7) across `cluster reinstate` stayed deposed.
- A node that led no partition went on paying in a deposed cluster (4).

## Cause
A node went by the last catalog that it had seen, and one without primaries is sent none. It wrote its setting back blindly, and forgot a deposition only on seeing no archive at all.

## Fix
- A node without primaries fetches the catalog twice a second, and so does such a shard when its setting is behind its node's.
- A node that finds the mark first fetches the catalog. If it cannot in half a second, it refuses its own clients until it learns of another setting.
- Each fetch locks the setting's row. `fresh_catalog` was tried first, but it makes only the schema current.
- The note in the catalog is a compare-and-set. The condition ends the row, where earlier releases ignore it.
- A deposition ends when the setting names another archive, or none.
- `cluster reinstate` ends only an archive that a current catalog calls deposed.

## Test
`archive::deposed`: `a_drained_node_is_deposed_and_reinstated_with_the_rest` and `nodes_that_slept_through_a_reinstatement_serve`. No test forces a change between the fetch and the note.

## Cost
Two small reads a second from a node without primaries, with or without an archive. While a node of 0.6 leads the system partition, the note is not conditional.
