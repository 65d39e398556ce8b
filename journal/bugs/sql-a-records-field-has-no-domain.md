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

Still open: an array that is built from a domain's values, as by `array_agg` or as a polymorphic result. A type cannot yet say that its
elements have a domain. So a polymorphic function that declares an array gets the type beneath. Giving its scalars the domain was tried and
undone: `first(VARIADIC anyarray)` then failed for an outer join's NULL, which PostgreSQL passes.
The fields of an anonymous row lose theirs too, unless it is assigned to a record at once.

## Test

`sql/record_domains.slt`, and `assigning_to_a_field_whose_domain_depends_on_the_path_is_refused`.

## Cost

That refusal. A function with such a field is planned twice.

A view or a `CHECK` of 0.2 that gives a polymorphic function such an expression, as in `negated(coalesce(a, a))`, now checks the result against the domain,
as PostgreSQL does. So it can fail after an upgrade where it had worked.
