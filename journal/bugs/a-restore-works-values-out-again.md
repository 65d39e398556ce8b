# A restore worked values out again, and got others or never ended

## How it showed

A materialized view came back with other rows, and one whose query never ends held up the restore for ever. So did a check.
A generated column whose function goes by the time zone changed, and a unique index on it refused rows. A check of a whole row refused
rows once the table had gained a column. An extension came back as the superuser's.

## Cause

A backup held only what `pg_dump` holds, and the restore ran roles' code with no limit.

## Fix

A backup saves a materialized view's rows, and the generated and indexed values that call a user's function. A restore stores them as they
are, and lets rows pass the checks that they passed once. Validating a check has a time limit, after which it stays `NOT VALID`.
An extension is made as its owner.

## Test

Cases of `awkward_schemas_come_back_with_the_same_answers`, in `backup`. `a_check_that_never_ends_does_not_hold_up_a_restore`, there too.

## Cost

A backup is bigger by those values, and 0.2 cannot restore them, so they are saved only from cluster version 3. The manifest lists each
table's columns.
