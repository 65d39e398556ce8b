# Two old logs that were copied into empty directories were served

## How it showed

As when [two directories are put back](two-directories-that-are-put-back-serve-old-rows.md), but each was emptied, and only `log` was copied back, which has all the data. Old rows were served.

## Cause

An operator vouches for a copy by deleting `place`. A log that came without that file looked the same.

## Fix

It counts as vouched for only if the file `name` is there. Otherwise its [stamp](old-files-in-an-existing-log-are-served.md) decides. `place` is written before `name`, so a crash hides nothing.

## Test

`two_logs_that_are_copied_into_empty_directories_are_refused`, which was seen to fail without the fix.

## Cost

Availability: two such copies are refused until one is vouched for, as two copies of whole directories are.
