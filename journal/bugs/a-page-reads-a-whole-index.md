# A page of a table read the whole of a partial or local index

## How it showed

On 400,000 rows, none of them deleted. These are single runs on a crowded host, of release 0.3 and of a development build, so only the plans are sure.

| Index | Query | 0.3 | Before the fix |
|---|---|--:|--:|
| `UNIQUE (email) WHERE gone IS NULL` | `WHERE gone IS NULL ORDER BY id LIMIT 2` | 8 ms | 1,132 ms |
| The same | `sum(bal) WHERE gone IS NULL` | 85 ms | 1,194 ms |
| `(at) WHERE gone IS NULL` | `WHERE gone IS NULL AND id > 1000 ORDER BY id LIMIT 2` | 5 ms | 619 ms |
| `(at)` | `WHERE at > '2020-01-01' ORDER BY id LIMIT 2` | 3 ms | 463 ms |

## Cause

The planner has no statistics. It took every partial index to be small, and an open range of a local index to be short. Once it had chosen either, it went back to the table's own order only if no other condition was left.

## Fix

- A partial index is read whole only if it is beside its rows and not unique. A unique one is there for its constraint, and a global one fetches each row to the coordinator.
- Under a `LIMIT`, the table's own order is preferred to an index of which nothing is named. A range with two ends still wins, unless the table's key has a bound too; and so does a queue's partial index on that key.

## Test

The tables `members` and `posts` in `sql/tests/engine/scripts/indexes.txt`, which were seen to fail without the fix.

## Cost

Where few rows meet the predicate, these queries scan the table, as in release 0.3.

## What is left

- Without a `LIMIT`, a local index that covers most of the table is still read row by row: 618 ms against 63 for that sum, and 586 against 25 for an `EXISTS`. Each partition [has since been made to choose](../narrow-locks.md), but a read under locks still goes row by row.
- Where a parameter decides whether a partial index serves, the choice is made below any join. So with an index `WHERE state = 'new'`, `a JOIN b USING (id) WHERE state = $1` is joined at the coordinator, whatever the value.
