# A big join lost listed keys

## How it showed

A tester of queries, queries-2: `id IN (…)` under a full join gave 1 of 5 rows.

## Cause

`share_list` counted free slots from expressions alone, and took the slot of a pass. So could `lift_fields` and `Code::of_piece`.

## Fix

All three take slots from `Slots::after`, whose match names every operator.

## Test

`a_side_with_listed_keys_keeps_its_rows`.

## Cost

A copy of a piece when it is compiled.
