# Expiry read dates month first, and knew only zones of whole hours

Found by a tester of clients and connectors, wires-7. 0.4 has it too.

## How it showed
In a database with `DateStyle = 'ISO, DMY'`, a sweep read `01/12/2020` as 12 January, and deleted 100 of 100 rows 300 days early.
Rows that were kept to a day's end in Asia/Kolkata went 25 minutes early.

## Cause
A sweep took no stored `DateStyle`, and tried only the whole hours' offsets and the stored zones.

## Fix
A row must have expired in each order in which it can be read, and at each offset that is in use. The stored style alone would not do, since a session may set its own. Triggers get the stored one.

## Test
`no_order_of_day_and_month_deletes_a_row_early` and `no_zone_of_a_half_hour_deletes_a_row_early`.

## Cost
An ambiguous text stays until the later of its two dates, up to 11 months. Use `to_date` to say which is meant.
An expression that depends on the zone is worked out 43 times for an expired row, where it was 30, and twice that if it reads columns other than times.
