# Making and dropping slots was not audited

Found by a tester of the new guards, as a lead.

## How it showed
A role could make, advance or drop a slot, and so cost a consumer its changes, with no line in the audit log.

## Cause
Slots are no part of the schema, and only the start of a stream was logged.

## Fix
The three functions, and the replication protocol's two commands, log `create_slot`, `advance_slot` or `drop_slot` first.

## Test
`what_is_done_to_a_slot_is_logged`.

## Cost
A synced line for each, where there is an audit log.
