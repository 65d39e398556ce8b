# A block that had missed a setting failed for any change of schema

## How it showed
A function in a payment called `current_setting` for a setting that was unset, and caught the error, as audit triggers do. Beside 14 changes a second of other tables, 255 of 1,153 such blocks got `40001`.

## Cause
Since [blocks keep their errors](schema-a-block-forgets-what-it-has-read.md), one of class 42 that names no missing or existing object counts as a read of the whole schema. This one is `42704`.

## Fix
`Run::rely_on_error` passes over it, since settings are not in the schema.

## Test
`a_missing_setting_is_no_read_of_the_schema`, in `engine`.

## Cost
None.

## What is left
[Some other errors](schema-a-functions-own-error-fails-a-block.md) still count so. They cost only a needless `40001`; `a-join-with-a-catalog-fails-for-any-change.py` shows one.
