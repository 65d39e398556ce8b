# A record's field had no domain

## How it showed

After `SELECT * INTO r FROM t`, `r.amount := -1` passed, though the column's domain forbids it. The domain was also lost through
`RETURNING`, `COALESCE`, `CASE`, `VALUES`, windows, recursive queries and a function's result, so `CREATE TABLE AS` made a column without it.

## Cause

A query's columns have the type beneath, and only some callers asked for their domains.

## Fix

A record takes the domains of the columns that fill it, also from `EXECUTE` and cursors. Expressions keep one that all their values share.
Filling a record checks nothing, as an outer join may give NULL.

Domains are no part of a record's digest, so two queries may still fill it. A field on which they disagree is read as the type beneath, and
assigning to it is refused. To put domains in the digest would refuse every read of such a record.

An array that is built from a domain's values had lost it too, so `r.fares[1] := -1` passed, and so did any result of a polymorphic function. While a statement is bound,
an array's type can now name its elements' domain. `ARRAY`, `array_agg`, `||`, `array_append` and the like keep it, and a subscript or `unnest` gives it back.
A polymorphic function that declares an array is still compiled for the type beneath, and its result is checked by its caller. Giving its scalars the domain was tried and
undone: `first(VARIADIC anyarray)` then failed for an outer join's NULL, which PostgreSQL passes.

At first every domain was kept so, and two kinds did harm. A length or a precision became part of the array's type: a prepared `coalesce(array_agg(amount), $1)` then failed with
"cached plan must not change result type", and recursive queries with 42804. And with a domain that forbids NULL, `array_append(fares, NULL)` or a polymorphic function made a NULL that
[passed for an outer join's](sql-a-rows-null-fails-its-domain-again.md) and was stored. To check those fails an array that does hold an outer join's NULL. Such domains are no longer kept.
A recursive query still takes `ARRAY[code]` as its first term, and holds the later ones to that length, as PostgreSQL does.

## Still open

Since 0.4, a new table's column and the assignments below are [refused](sql-a-domains-array-escapes-its-domain.md). Since 0.6, literals and polymorphic functions [are held to the domain](remainders-that-gave-other-answers.md#arrays-of-a-domains-values).

An array has the type beneath if its elements' domain has a length or a precision, or forbids NULL. Its values are checked as they go into a column of the domain.

No stored type names such a domain, since a column of the type `fare[]` is refused. So the array column of a view or of `CREATE TABLE AS` has the type beneath.
To refuse those statements would cost more than the missing check does. Within a polymorphic function, in a set or several outputs that it returns, and in a parameter
beside such an array, nothing is checked either.
The fields of an anonymous row lose their domains too, unless it is assigned to a record or cast at once.

## Test

`sql/record_domains.slt`, `sql/domain_arrays.slt`, `sql/domain_array_limits.slt`, and `assigning_to_a_field_whose_domain_depends_on_the_path_is_refused`.

`domain_arrays.slt` had a `varchar(3) NOT NULL` domain, which became one with a `CHECK` when those two kinds were no longer kept. A second reader ran the old file against PostgreSQL.
Four statements differ: two admit a NULL, and two name the type beneath. Each needs the array to keep that domain, so the change follows from what was undone.
The new file asks as much of the domains that are kept, but is weaker for those that are not. Their lost check is a case in `tests/known-issues/cases/sql-differences.sql`.

## Cost

That refusal. A function with such a field is planned twice.

A view or a `CHECK` of 0.2 that gives a polymorphic function such an expression, as in `negated(coalesce(a, a))`, now checks the result against the domain,
as PostgreSQL does. So it can fail after an upgrade where it had worked. So it is with an array.

`CREATE OR REPLACE VIEW` lets an array or a domain gain a length or a precision that the old column lacked.
