# Expiry trusts whoever reads a slot

Found by testers of the known issues and of clients: listed-4, clients-12 and clients-8 of 0.6.

## How it showed
After a resume, 100 of 100 rows ended in neither database: if `pg_recvlogical` looked at the slot, if the subscriber was restored, or if it was made again with `connect = false`.
A change of `real_time_order` did not pause, though the manual says that any option does.

## Cause
A permit named the slots, and not their consumers. That option is stored apart from its publication.

## Fix
One rule covers the first three: [a stream must continue the last](../expiry-permission.md#a-stream-must-continue-the-last).
The option now raises its tables' versions. It stays out of the fingerprint, which would otherwise end every permit of 0.6.

## Tests
`a_stream_ends_the_permission_unless_it_continues_the_last`, and one more case in `any_change_of_a_tables_publications_ends_the_permission`.

## Cost
One more commit in the system partition for each saved position that passes a change: at most four a second for each slot. Consumers that reconnect at `0/0` need a resume.
Before cluster version 7 only that start is noticed.
