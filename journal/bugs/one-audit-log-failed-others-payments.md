# One node's broken audit log failed payments through the others

## How it showed

Found by a tester of the guards, access-7 of 0.6. A quarter of the inserts through a healthy node got `58030`, for as long as the fault lasted.

## Cause

A statement is logged where its rows are, and the node that could not log kept its partitions.

## Fix

Such a node reports itself as degraded, and so loses its roles as a slow one does.

## Test

`access::audit_outcomes::a_node_that_cannot_audit_gives_its_partitions_to_those_that_can`.

## Cost

A failover, and a rebuild of its replicas elsewhere.
