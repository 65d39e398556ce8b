# A standby passed its memory limit in silence

Found by a tester of the operator's tools, tools-2 of the third tests of 0.7. 0.6 has it too.

## How it showed

Its original grew. The standby took 589 MiB of a limit of 500 with a clean status and no alert. Once promoted, it refused every insert.

## Cause

It compared only the bytes of its rows with the limit. A process takes up to 1.4 times that, and a serving node goes by the process.

## Fix

With an eighth of its memory left it reports a failure, and goes on following. At the limit it stops (`standby/tasks.rs`). Both need rows of half the limit or more, so that a burst does not count.

## Test

`a_standby_alerts_before_its_original_outgrows_it`.

## Cost

A standby that is too small stops following sooner.
