# A misspelt start hid a switch, and a column list paused nothing

Found by a tester of the fixes, pauses-7 and pauses-8.

## How it showed
One failed start between two publications left no pause, and 100 of 100 rows expired unsent. So did the values that a column list had left out for a time.

## Cause
The failed start replaced the slot's publications, so the next had nothing to be compared with. And the way in which a table is sent had no columns.

## Fix
A slot that has been read refuses an unknown publication before it records anything. Column lists are compared too, by their names.

## Test
`a_misspelt_start_does_not_hide_a_switch`, and a step of `any_consumers_table_is_paused_when_it_is_sent_in_another_way`.

## Cost
A resume after a column list changes, or a listed column is renamed.
