# Arrays from older JDBC drivers were refused

## How it showed

Those drivers start every binary array at 0. `id = ANY (?)` and storing an array worked in 0.2, and got 0A000 after
[another fix](clients-binary-array-is-shifted.md).

## Cause

That fix refused every bound but 1, whoever sent it and however it was used.

## Fix

A parameter is taken to start at 1 if its statement cannot tell: it is only searched, unnested, counted or the like. From pgjdbc
it always is, since a Java array has no bounds and newer releases send 1. The driver is known by its startup parameters, or behind a
pool by its default `application_name`. Anything else is still refused.

Arrays that keep their bounds would change the formats of rows and keys, and were not tried.

## Test

`an_array_that_starts_at_zero_is_taken_where_its_bounds_cannot_show` in `tests/sql.rs`, and
`faults::arrays_from_jdbc_are_stored_to_start_at_one` in `protocol`. They send the bytes of such a driver, not the driver itself.
By hand, the drivers 9.4.1212 and 42.1.4 got PostgreSQL's answers. So did 42.2.5, except for the bounds of its primitive arrays.

## Cost

PostgreSQL would keep such a driver's 0, so its subscripts differ by one from those here, and such an array equals one that
starts at 1. That is a known issue: `an-old-jdbc-array-starts-at-one.py`. Refusing it again would break those applications.

A statement that itself takes a subscript or a bound of such a parameter has since been refused, since its answer was simply wrong:
`faults::subscripts_of_an_array_from_jdbc_that_starts_at_zero_are_refused`.

So is a call of a function that takes an element or a slice of the array, or passes it to one that does, unless that asks where it starts, as by `array_lower` or `generate_subscripts`:
`faults::a_function_that_assumes_the_bounds_of_an_array_from_jdbc_is_refused`. That also refuses a loop from 1 to the array's length, which in PostgreSQL would skip the first element.
A few functions that had given PostgreSQL's answer are refused with them: one that keeps `array_upper` in a variable, takes `a[:]`, replaces its parameter first, or takes the element only in another branch. `an-old-jdbc-array-is-needlessly-refused.py` shows them.
An empty array passes, and so does any that starts at 1.

What is stored or compared, or copied to another variable first, still starts at 1. Nothing tells, as an array is stored, whether a subscript will ever be taken, so to refuse it would stop all storing.

## Since 0.4: refused, as from any client

A stored array whose subscripts differ from PostgreSQL's is a wrong answer, and the rule is to refuse rather than be wrong. So pgjdbc is no longer an exception: only a statement that cannot tell the bounds takes such an array.
The guess at the driver, the search through functions and their three tests are gone. The test is `an_array_from_jdbc_that_starts_at_zero_is_refused_wherever_its_bounds_could_show`.

It costs those applications a loud error, whose hint is to upgrade the driver or to set `binaryTransfer=false`.
