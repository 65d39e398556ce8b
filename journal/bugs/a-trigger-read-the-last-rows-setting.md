# A trigger read the last row's setting

## How it showed
Found by a tester of drivers, drivers-1 of 0.7. `INSERT … SELECT id, set_config('app.city', city::text, true) FROM staging` stamped every row with the last one's city, by its `BEFORE` trigger.
`RETURNING`, a function in `SET`, a check and a trigger's `WHEN` read the same. 0.6 has it.

## Cause
A write takes each step for all its rows before the next step. It went row by row only if a function could see its table.

## Fix
It does so too if a setting that is made for each row may be read by a later step. That gives PostgreSQL's answer. If the rows are sorted or joined in between, a change gets `0A000`.

## Test
`access::sessions::each_row_of_a_write_goes_by_the_setting_that_was_made_for_it`.

## Cost
Such a write takes a round trip for each row. No other is planned differently.
