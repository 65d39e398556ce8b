# An assignment to a record's field went by a shape that the record did not have

## How it showed

A tester of programs, programs-5: a handler caught a false `55000`, and a record lost its other fields.

## Cause

Only the records in a fragment's text had their assumed shapes noted, and not its targets. A shape was checked only by reading the other fields, of which there may be none.

## Fix

Targets are noted too, and a lone field is read before it is replaced. Such a run gets the documented `0A000`, which no handler catches.

## Test

`assigning_to_a_field_does_not_go_by_another_shape`.

## Cost

PostgreSQL runs these functions. Here they need a record for each shape.
