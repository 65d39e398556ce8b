# Four listed differences gave or stored another value

## How it showed
Found by a tester of the listed bugs, listed-15 of 0.6.

| Difference | Cause | Now |
|---|---|---|
| A moved row's generated column was NULL in `BEFORE INSERT` | Every `BEFORE` trigger had it blanked | It is worked out before the move, and shown |
| `RETURN NEXT NULL` gave NULL | The value was kept as it was | A row of NULLs |
| `CREATE TABLE AS` lost the domain of an array's elements | An array drops a domain that has a precision or forbids NULL, for the sake of stored views | `unnest` and subscripts give it back, for a new table's columns only |
| Each update in a `WITH` fired its own triggers with `UPDATE OF` | PostgreSQL goes by the first update for some, and the last for others | `0A000`, if the updates disagree |

## Test
`sql/whole_values.slt`, and `sql::updates_in_one_statement_that_call_for_different_statement_triggers_are_refused`.

## Cost
None. [Two others](three-more-differences-gave-other-values.md) were fixed later.

## Still open
- A rollback undoes a `setval` backwards. [Two fixes were worse](sql-two-differences-left.md).
- An element that reaches `CREATE TABLE AS` through a view's array, or through a polymorphic function, has no domain.
