# The order of joins, and short ranges

**Problem.** Tables were joined in the order written. With three tables of 10,000 rows,
`FROM r, s, trip WHERE trip.r = r.id AND trip.s = s.id` built the product of `r` and `s`, and ran out of
memory at 1,992 MiB. With `trip` first it worked.

| Option | For | Against |
|---|---|---|
| Swap neighbours until a condition applies | Small | Misses products under a left join or in a subquery |
| Dynamic programming over costs | The best order, given row counts | There are no statistics, so it would search among guesses |
| **Flatten the tree, then go greedily by conditions** | Never builds a product between tables that a condition joins; polynomial | May follow an unselective equality first |

Inner, left and lateral joins all map one left row to some rows, so one rule orders them all: an item
comes after the items whose columns it needs. Among equalities, the one that names most of a key goes
first, since a whole key adds no rows. Full joins, and subqueries that compute or group, stay whole.

**Short ranges.** Hashing scatters neighbouring keys, so `id BETWEEN 7 AND 10` visited every partition.
Plans are cached without their literals, so the planner cannot tell a short range from a long one. The
route holds both bounds, and each run decides: up to 128 values are listed and looked up, and more go to
every partition. The limit is a judgement, not a measurement: it covers sysbench's 100, and 128 values
already reach about two in five of 256 partitions.
