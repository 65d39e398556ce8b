# A node that was cut off kept its clients, and took new ones

## How it showed

Found by a tester of drivers, drivers-5 to drivers-8 of 0.6. One node was cut off from the other two, while its clients still reached it.

- A subscriber got keepalives and no rows, until its slot was lost.
- A listener missed notifications, and the former holder of an advisory lock stayed open.
- A pool got `40001` every 10 s, on connections that stayed open.
- A login got `40001` after 17 s, for which libpq tries no other host.

## Cause

Nothing told a node that is alone from a cluster of which a part is down. Each wait ended by itself, in an error that asks for a retry.

## Fix

`session/cut_off.rs` has one rule. While its failure detector suspects most of its peers, a shard asks its neighbours and tries to read the catalog.
It is cut off after two rounds of 3 s in which no partition served it and fewer than half answered. Any login's failure to read the catalog is now `57P03`.

| Choice | Why |
|---|---|
| Most members, and not all | The nodes of a zone that is cut off still reach each other |
| No partition serves | A few nodes that outlive the rest go on serving what they have. It also covers a sample of neighbours that is mostly of one zone |
| Questions that wait 3 s, and not the detector's word | The detector suspects after 0.35 s, which a starved cluster often passes |
| Ten rounds if the members' machines refuse connections | They have stopped, so the clients have nowhere to go, and sessions should outlast a restart. A firewall that rejects looks the same |
| An idle session is closed only at its next transaction | It outlasts a short cut, with its temporary tables and prepared statements |
| A running statement is left to end | Its `08007` names the commit that is in doubt |
| The superuser's new sessions are spared | An operator must be able to look at the node |

## Test

`cut_off.rs` of the server's tests.

## Cost

When the other nodes are all frozen for 7 s, or stopped for 30 s, the last one closes its listeners and lock holders, whose leases would have lasted. A client that logs in as the superuser with no password can still stay on a cut-off first host.
