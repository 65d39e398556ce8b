# A terminated session lost the tag of a `COMMIT` that had succeeded

## How it showed

A pipeline committed and began another statement. After `pg_terminate_backend` its client heard only 57P01.

## Cause

All the output was cleared if any statement was still waiting.

## Fix

Only what follows the first waiting statement is dropped.

## Test

`faults::a_terminated_session_hears_of_its_commit` in `protocol`, seen to fail without the fix.

## Cost

None.
