# The promotion of a moved standby never ends

A standby was started from copies of its directories. `cluster promote` then waited until its timeout, for nodes that were already serving.

Each node knew that it was a copy, so the promoted cluster forked, and no longer had the id that the command waited for. Copies also count as lost disks, so two among originals would have left their partitions refused.

The command could accept any id, but that would not mend the second. A promotion checks each node's instants and gives a new id, so a log that has been through it in this process is no old copy, and the node now starts as an original.
One that only hears of the promotion from a peer stays a copy.

`each_releases_standby_is_promoted` in `crates/server/tests/kept` failed so. The fix costs nothing.
