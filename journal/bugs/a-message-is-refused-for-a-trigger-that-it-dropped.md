# A message was refused for a deferred trigger that it had dropped or made immediate

Found by a tester of the fixes, in the third tests of 0.7. It came with cfd38df4, and was never released.

## How it showed

`DROP TRIGGER b ON l; INSERT INTO l …` and `SET CONSTRAINTS ALL IMMEDIATE; INSERT INTO l …` got the `0A000` of a stable deferred trigger that reads its table.

## Cause

The check of a simple query's last statement ignored the earlier ones.

## Fix

Before it refuses, `run_query` in `postgres/src/command/simple.rs` runs the message's changes of schema, and asks again with the transaction's own catalog.
It does not refuse after `SET CONSTRAINTS ALL IMMEDIATE`. It still does after the form with names, which only the transaction can resolve.

## Test

`a_message_may_first_drop_or_hasten_its_stable_deferred_trigger`.

## Cost

None for a message that was not refused.
