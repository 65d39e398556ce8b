# A polymorphic function lost its domain, and two right recursive queries were refused

## How it showed

`negated(amount)` returned a value that the domain of `amount` forbids. A recursive query with `nullif` in its second term, or
`unnest` in its first, failed with 42804 once precisions were compared.

## Cause

Instances were made for the type beneath. `nullif` dropped its argument's precision, and `unnest` kept it.

## Fix

If all polymorphic arguments have one domain, and no array is declared, the instance has that domain. An argument that has it already
is not checked again. The two expressions have PostgreSQL's types. A `record`'s fields got their domains
[later](sql-a-records-field-has-no-domain.md).

## Test

`sql/kept_types.slt`.

## Cost

One more instance for each domain.
