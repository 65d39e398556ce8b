# Three more differences gave or stored another value

## How it showed
The first two were found by a tester of the listed bugs, listed-15 of 0.6. The third turned up in going through the other listed differences, all of which end in an error or keep their values.

| Difference | Cause | Now |
|---|---|---|
| A prepared literal kept its time zone after a change of schema | It was read once | It is read anew after a change of the search path, or of a table, view or routine that the statement uses |
| A stable deferred trigger saw the last statement's rows | PostgreSQL does not advance its command counter before it commits a simple query | `0A000`, unless a foreign key or a volatile trigger would have advanced it |
| `CALL` rounded a `bigint` variable for an `INOUT float8` | Only the way out was checked | `42601`, if the value would change |

## Test
The last three of `unchanged_values`.

## Cost
A simple query that commits looks up its schema once more. A stable deferred trigger that reads its own table now needs a transaction block, or the extended protocol.

PostgreSQL also reads a literal anew after `ANALYZE`, a grant and the like, which is not copied. Both checks go by the schema that the client's node has as the statement arrives.
