# Many connections filled a node, each within its own limits

## How it showed
On nodes of 160 MiB, payments got 53200 and a node passed 220 MiB: with 11 connections of 45,000 savepoints, 21 with unsent notifications, 115 with deferred triggers, or 350 that listened to many channels.

## Cause
Each of these had a limit for one connection or transaction, and none for the node.

## Fix
A savepoint is charged to its connection. Channels and unsent notifications may together hold no more than the node has left, or 16 MiB. A transaction with over 64 kB of deferred events is refused
while the others' hold more than that. A session's first 16 kB is never refused.

## Test
The three `many_connections_cannot_fill_a_node_with_` tests, in `budget`. All fail without the fix.

## Cost
A session adds up all the others each time that it has grown by 16 kB. Not measured.
