# An outer condition spared calls that PostgreSQL makes

## How it showed

`SELECT * FROM (SELECT id, pay(id) FROM owed ORDER BY id LIMIT 3) x WHERE id = 1` paid one row, not three. So it was with `DISTINCT ON`,
windows and the rows of a set. Under `INTERSECT` it was the reverse, and all rows were paid.

## Cause

A select list is worked out last, above its limit. The outer condition could not pass the limit, but it could pass the calls.

## Fix

If a select list has effects, the binder pins the outputs on which PostgreSQL moves no condition. Conditions go into both sides of `INTERSECT`.

With a window, pinning alone would pay five rows for `row_number() <= 2`, where PostgreSQL stops after three. So a condition over a window
and a function that writes is refused.

## Test

`sql/outer_conditions.slt`, and `a_condition_on_a_window_beside_a_function_that_writes_is_refused`.

## Cost

That refusal also meets a condition on the window's `PARTITION BY` column, which had the right answer, and `WITH TIES`.
