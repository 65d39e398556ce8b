# A node waited for a removed member that `--join` named

## How it showed

A node had served for some time beside other machines. When those were lost, it waited for a member that had been removed (seed 100000000309, as it then was).

## Cause

Such an address is awaited until a member on another machine has the same directory. A node compares directories only with the one that it reports to, which may be on its own machine.

## Fix

A fully replicated epoch that names the node beside such a member does as well.

**What no fix can do.** A node that *starts* with no other machine, or among copies, still waits for that address and says so. The removed member may have come back and gone on with this node,
whose disk is then old; while it is off, nothing tells. Take it out of `--join`.

Take two histories. In one, the node has been alone since the removal. In the other its disk is snapshot then, a node joins at that address, both acknowledge writes and stop, and the snapshot is put back.
The node starts with the same disk and command line in both, and nobody answers at that address. If it serves in the first, it serves old rows in the second, after the loss of only one disk.
Noting the removal on the disk does not help, since the snapshot has that note. Refusing every later node at that address would, but then a repaired machine could never come back.

## Test

`a_node_that_has_served_beside_another_machine_awaits_no_seed`, which was seen to fail without the fix.

## Cost

None.
