# An 08007 that a function raised ended the block

## How it showed

After the error the status was idle, so the credit that followed committed by itself.

## Cause

The connection recognized an unknown outcome by its SQLSTATE, which anyone can raise.

## Fix

It goes by `Failure::Unknown` from the transaction layer, for the block's end and for the metric.

## Test

`raised_errors` in `protocol`, seen to fail without the fix.

## Cost

None.
