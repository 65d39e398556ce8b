# Strangers filled a node with unfinished requests

## How it showed
500 callers with no token each sent 400 kB of a request for `/healthz`, and waited. A node of 128 MiB grew to 444, and refused writes. Unfinished bodies, which need the token unless the port is local, took it to 1,287.

## Cause
The HTTP library's own limits applied: about 400 kB for a head and 2 MB for a body. On the SQL and peer ports, callers who had not shown who they were had no limit but the file descriptors.

## Fix
A head and a body may have 32 kB each. On each port a node keeps two such callers for each MiB of its limit, and then closes the oldest of the address that has most (`ports::Strangers`). On the SQL port each gets 3 s first, so that a pool can open all its connections at once.

## Test
`strangers_cannot_fill_a_node_with_unfinished_requests` and `a_node_keeps_only_as_many_strangers_as_its_memory_allows`, in `budget`. Both fail without the fix.

## Cost
A flood of silent callers on the SQL port delays new logins by seconds, as it did only once it had taken all descriptors.
