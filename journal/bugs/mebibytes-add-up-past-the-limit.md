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

## They then took it to where rows are refused
Found by CI, where that test failed now and then. A node had since been made full at 15/16 of its limit, which is exactly seven eighths and that sixteenth.
The test's node ended at 238 to 240 MiB, and is full above 240.

Now they can grow by a 64th. And a node with under a quarter of its limit left, and under 256 MiB, returns free pages at once and not after 4 s, which costs it page faults.
In 12 runs it ended at 223 to 228 MiB. `mebibytes_stop_well_short_of_where_rows_are_refused` checks the distance.
