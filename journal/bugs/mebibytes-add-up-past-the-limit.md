# Connections' own mebibytes took a full node past its limit

## How it showed
Connections that each kept under 1 MiB of portals took a node that was five sixths full of rows past its limit.

## Cause
Those mebibytes could come to a quarter of the limit, whatever else the node held.

## Fix
Their share follows what the node has left. Once statements have no room, they can grow by only a sixteenth of the limit more. Beyond their share they are allowed like any other memory that connections keep.

## Test
`the_mebibytes_of_many_connections_fit_beside_the_rows`, in `budget`. It fails without the fix.

## Cost
On a node that is over seven eighths full, a pool that grows gets 53200 sooner for what it prepares beyond 16 kB a connection.
