# An instant that fits is refused for rows that are gone by then

Found by a tester of the operator's tools, operator-4, in 0.6.

## How it showed

An instant with one row got `the rows would not fit within the memory limit` on nodes of 200 MiB, since a large table had been dropped after the last bases.

## Cause

A node loaded the bases of all its partitions before it replayed any record.

## Fix

After that error it reads the partitions that are left an eighth as many at a time, down to one.

## Tests and cost

`an_instant_that_fits_is_restored_even_if_its_bases_do_not`. An instant that really does not fit is refused later. One partition's base must still fit beside the rows of those before it.
