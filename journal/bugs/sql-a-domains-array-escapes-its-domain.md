# An array of a domain's values escaped the domain

## How it showed

A table made from `array_agg(fare)` stored `{-1}`. A record's field took `{NULL}` for a domain that forbids NULL, and so did a polymorphic function's variable.
A recursive query rounded a plain array that stood beside a domain's.

## Cause

No stored type names an array of a domain. An array [does not keep a domain](sql-a-records-field-has-no-domain.md) that has a length or a precision, or forbids NULL, and so could not be told from a plain one.

## Options

Keeping those domains was tried before, and undone. These forms are rare, so they are refused, with the hint of a cast.

## Fix

While a statement is bound, such an array's type says that it has lost a domain. These get `0A000`:

- any array of a domain's values as a column of `CREATE TABLE AS` or `SELECT INTO`;
- assigning to a record's field whose array has lost its domain;
- calling a polymorphic function for a domain's values, if it assigns to a polymorphic array;
- a recursive step that would round an array which is not known to be a domain's.

## Test

`an_array_of_a_domains_values_is_refused_where_it_could_escape_the_domain`.

## Cost

The first three are refused even if every value would have met the domain.

A stored view or check that calls such a function was at first run unchecked, as a reader of the journal listed (listed-26). `CREATE OR REPLACE FUNCTION` could make a new one.
It is still bound, since what is stored must open. But the call now gets `0A000`, unless its result is held to the domain. The test is `a_stored_call_does_not_let_an_array_escape_its_domain`.

## Attack

Declared array variables, loops over such arrays, views, and recursive queries that build a path of a domain's values still give PostgreSQL's answers. Of the forms tried, only `CREATE TABLE AS SELECT array_agg(…)` is newly refused.
