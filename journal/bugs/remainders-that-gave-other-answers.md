# Remainders of earlier fixes that still gave other answers

A review of 0.5 found these under "What is left" or among the known differences, and not in the known issues. About 200 variants were run beside PostgreSQL 15, to see which still showed.

## Locking cursors

A cursor or loop gave rows that its transaction had deleted since, if they were locked in a correlated subquery, under a lateral aggregate, in a recursive query or under a set-returning function.
So it did under grouping or `IN`, if the query had a second locking clause. The old rule asked only whether the plan had a recheck at all, and watched only until the first fetch.

Each locking scan is now judged by what stands above it (`cursor/unchecked.rs`). If no result carries its rows, a write to its table has the fetches refused that would still lock some:
the first if something takes all those rows at once, and otherwise every one. A loop is judged where PostgreSQL would read more, after 10 rows and then each 50.
An `EXISTS` that locks is no longer turned into an inner join, where it could not be told from a grouping.

The cost is that such a loop is refused even if it changes only its current row. To tell would take marks through subqueries and aggregates, for forms that are rare.

One difference stays. A row whose update changed no value is returned, if it is a reference table's or had 0 added under a weaker lock than `FOR UPDATE`. That row is current, and meets the query's conditions.
To refuse it would refuse every loop that updates a reference table's rows.

## Time zones in loops

A loop that changed the time zone kept the old one in its conditions, and in its values if its query locked or called functions. It is now refused where PostgreSQL would read more rows under another zone.
Two kinds of use are not counted, since PostgreSQL gives our answer under one of its plans. One is anything in a query that sorts or groups. The other is an expression that needs no row,
such as `now() - interval '1 day'` or `current_setting(…)`, which an index scan works out once. To count those would refuse the usual loop over tenants that sets each one's zone.

## Arrays of a domain's values

A literal beside such an array, and what a polymorphic function made of one, were not rounded or checked if the domain had a length or a precision: `part(ARRAY[fare], 3)` gave 0.41666… for 0.42.
The array's type only said that it had lost some domain. It now says which, and the binder converts those values (`bind/domain_array.rs`). No result changes its type, which is what undid an earlier try.
A set or several outputs can only be checked, so a value that would be rounded there is refused. So is a call that assigns to a polymorphic variable, if the domain would round.

A view's array, and a column that `CREATE TABLE AS` makes by `unnest`, have the type beneath. The catalog shows that type, and it is what is enforced.

## The order of foreign keys

A key now acts last after one of its columns changes type, as in PostgreSQL. Two differences stay: an attached partition, and several rows of a table without `AFTER` triggers.
Neither SQL nor PostgreSQL's manual gives an order there, PostgreSQL's own changes with a dump, and every key holds at the end of the statement.
To act row by row would cost a bulk delete a round trip for each row, and to refuse would fail deletes that are right.

## A former owner's snapshot

That had been [fixed](a-dropped-table-loses-its-last-rights.md) for tables. It was tried with a view and a materialized view too, and both are refused. A dropped view is left to its former owner, but lends nothing to that role.

## Test

In `tests/sql.rs`: `a_fetch_is_refused_after_a_write_to_rows_that_it_would_still_lock`, `a_loop_is_refused_more_rows_that_were_made_in_another_time_zone` and
`an_array_of_a_domains_values_is_refused_where_it_could_escape_the_domain`. Also `sql/beside_domain_arrays.slt` and `sql/key_order.slt`.
