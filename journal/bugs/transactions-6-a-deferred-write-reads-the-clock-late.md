# A deferred write read the clock late

## How it showed

Rows with `DEFAULT clock_timestamp()` were stamped after the function that inserted them had returned.

## Cause

The write was deferred with its expressions in it, and ran with the commit.

## Fix

A footprint notes that it reads the clock, and neither a piece nor a call that does is deferred.

## Test

`sql/row_order.slt`. The cases that these come from gave wrong answers on the release before.

## Cost

Such a write costs a round trip. Not measured.
