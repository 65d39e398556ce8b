# A setting that was made once sent a bulk write row by row

Found by a tester of the fixes, again-4 of the third tests of 0.7. It came with fe4a8132, and was never released.

## How it showed

`UPDATE t SET … FROM (SELECT set_config('app.who', …)) c`, with a trigger that reads the setting, took 4 to 5 s for 20,000 rows. It had taken 0.2 s.

## Cause

`order_rows` in `planner/src/plan/setting_order.rs` counted every setting that the write's input makes, however often.

## Fix

It spares those that are certainly made for the last time before the first row (`sets_once`). Those are made in a select list of one row,
which reaches the write only through operators that run it once and yield nothing without it (`starts_with`). A name that any other part sets too is not spared.

Testing only `sets_for_rows` would have been shorter, but that misses a lateral subquery, a `VALUES` list and the arms of a `UNION ALL`.

The fix showed an older wrong answer. A `FULL JOIN` of two single rows counted as one row, so a trigger read the second row's setting for both. It now counts as several.

## Test

`a_setting_that_is_made_once_leaves_a_write_in_bulk` counts round trips. `a_setting_of_one_row_may_yet_be_made_for_each` has the forms that must not be spared.

## Cost

None. A setting that is made in a scalar subquery, or on the nullable side of an outer join, still sends the write row by row.
