# A record with other columns read as NULL, and an assignment changed two fields

Both were found by a test of the promises in 0.5, and are in 0.4 too.

## How it showed

- A function deleted a payment from one of two tables into one `record`, and kept `to_jsonb(r)`. For the narrower table it kept NULL.
- A loop took a tenth off `r.cents`, where a join had two columns of that name. A fee of 15 was stored as 270.
- `(t).x` read the first of two columns named `x`, where PostgreSQL gives `42702`.

## Cause

A statement is planned for the columns of the nearest query above it, and a held record begins with a digest of its own. Only the read of a field compared the two.
The mark that says whether the record is set was read by position, with no such check. A read took the first field of a name, but a store went to all of them.

## Options

- **Check the digest when the mark is read.** That mends the report, but not its class: `pg_typeof(r.a)` and `coalesce(7, r.a) / 2` never read the field, and still go by its type. The second gave 3 for PostgreSQL's 3.5.
- **Plan the function again for the columns that the record has.** That would give right answers in place of refusals. But a version can resolve a call to another function, and so touch other tables than
  the footprint by which the call was routed. It was not built.
- **Check every statement that names the record, as it begins.** This was chosen, with the first.

## Fix

The binder notes which records a statement names. If such a record is filled with more than one list of columns, or the function has been planned again during its call, the statement first compares digests (`Function::has_mistaken`).
DDL is bound only as it runs, so it relies on the check in each read, which now covers the mark.
A field's name becomes a position once (`Variable::position_of`, `Binder::find_field`), and only that is used.

## Test

`routes::with_records_whose_columns_vary` compares [random functions](../../crates/oracle/src/generator/records.txt) with PostgreSQL. On 0.5 it finds both bugs and the wrong types.
Also `sql/repeated_field_names.slt` and `a_record_is_refused_where_it_has_other_columns_than_were_planned_for`.

## Cost

A record with one list of columns costs nothing. Otherwise, as after `FETCH` or `EXECUTE … INTO`, each statement that names it leaves the fast path once.
A statement that names a record with other columns is now refused even if it would not have read it. A view that 0.5 stored with an ambiguous `(t).x` still opens, and reads the first.
