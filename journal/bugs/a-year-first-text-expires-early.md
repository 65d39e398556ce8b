# Expiry read a text day first that its database could not read

Found by a tester of the fixes, leases-7. [A fix](expiry-reads-dates-month-first.md) caused it, so no release has it.

## How it showed
In a database with the default `DateStyle`, `31-01-15` was meant for 2031. A sweep read it as 2015, and deleted 100 of 100 rows. Before, it kept them and showed the error.

## Cause
A row expired by whichever order could read it.

## Fix
A reading with the day first counts alone only if that is the owner's stored style.

## Test
`a_date_that_the_owner_cannot_read_does_not_expire`.

## Cost
Where only sessions set `DMY`, a text such as `13/02/2020` stays and shows an error, as in 0.4.
