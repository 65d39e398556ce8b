# An argument of `EXECUTE` ignored the timeout

## How it showed

`EXECUTE p(<a costly expression>)` ran on past `statement_timeout`. So did a costly value in `set_config('statement_timeout', …)` that began a batch.

## Cause

The connection works these out itself, so that the transaction can still go whole. It had not armed the alarm that stops its own planning, for a timeout or a cancel request.

## Fix

It does. An expression that is stopped there is sent as an ordinary statement, which has its own limit and reports the error.

## Test

`values_that_the_gateway_works_out_obey_the_timeout`, in `budget`. Without the fix it had no answer in 30 s.

## Cost

Such a statement may take its timeout twice before it fails.
