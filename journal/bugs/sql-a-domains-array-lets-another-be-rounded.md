# An array of a domain let a recursive query round another array

## How it showed

A recursive query that began with a `numeric(6, 2)[]` and added 0.333 to it gave 0.33, if the statement also had an `ARRAY` of any domain, such as one over `int`. PostgreSQL gives `42804`.

## Cause

PostgreSQL [holds later terms to the precision](sql-a-records-field-has-no-domain.md) of an array of a domain. One flag for the whole statement said that there was such an array.

## Fix

The column must have the very type and precision that is beneath that domain.

## Test

`sql/recursion_beside_domain_arrays.slt`.

## Cost

None.

## Later

If both arrays had the same precision, the other was still rounded. That step is [now refused](sql-a-domains-array-escapes-its-domain.md).
