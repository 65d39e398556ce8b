# A prepared statement's date followed a later `DateStyle`

## How it showed
`date '05/06/2026'` was prepared under `MDY`, and meant June after `SET DateStyle = 'ISO, DMY'`. PostgreSQL keeps May. `TimeZone` was already kept.

## Cause
Sessions share plans, so a literal that depends on a setting is read as it runs. A prepared statement has a second text with its times spelled out, but that covered only types with a zone, and was used only in another zone.

## Fix
The second text also spells out dates and timestamps, in arrays, ranges and rows too, and is used if either setting differs. To put the setting in the plan's key would have changed what nodes send each other.

## Test
The end of `server/tests/protocol/prepared_times.txt`.

## Cost
A literal that means the same everywhere, such as `'2026-05-06'`, needs no second text.
