# A command of replication got 40001, and its slot was made or dropped

## How it showed

The system partition stopped for over ten seconds during `CREATE_REPLICATION_SLOT` or `DROP_REPLICATION_SLOT`.

## Cause

Every failure of a session's own transactions was reported as a refusal, an unknown outcome too.

## Fix

A change of a slot whose outcome is unknown gets 08007.

## Test

`faults::a_command_of_replication_that_is_refused_has_changed_no_slot` in `protocol`. Without the fix it needs one of its 48
clients to be in that transaction when the nodes stop.

## Cost

None.
