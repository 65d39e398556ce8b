# A dead machine's advisory and table locks were kept for 3 s

## How it showed

After `kill -9` of the holder's node, others waited 3 s for `pg_advisory_xact_lock` or `LOCK TABLE`.

## Cause

A lease was revoked only after twelve probes of 250 ms.

## Fix

A waiter also revokes it as soon as the failure detector gives the node up. It then took 0.1 s after a kill.

## Test

`a_node_is_given_up_within_a_second`, in `transaction/src/tests`, for the new wait. The script that first showed it fails without the fix.

## Cost

A node that is silent for 0.6 s, while somebody wants one of its locks, has its sessions that hold locks or listen closed. That took 3 s.
