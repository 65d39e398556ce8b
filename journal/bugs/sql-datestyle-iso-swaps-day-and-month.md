# Setting only the style of dates swapped day and month

## How it showed

A tester of connections, connections-3: under `DMY`, the ODBC driver stored 1 February as 2 January.

## Cause

`ISO` was spelled `ISO, MDY` without a look at the present value.

## Fix

`Settings::completed` fills in the order that is in force.

## Test

`sql/date_order.slt`. A unit test expected the old spelling, and now expects both forms.

## Cost

None.
