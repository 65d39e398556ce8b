# Nodes that could not audit kept their partitions

Found by a tester of limits, as limits-4 of 0.7.

**How it showed.** Two of five nodes could not write their audit logs. 15 s later a quarter of the payments through a healthy node still got `58030`. One such node was enough on a crowded machine.

**Cause.** Such a node only said that it was degraded. A failover from a degraded node is optional, and needs a healthy partner and a healthy arbiter.
The placement driver moved its roles after 20 s, and only if most machines were healthy.

**Fix.** The node knows that it is unfit, so it need not be compared with anybody. Each of its primaries makes a planned switchover: to the backup replica, or else the arbiter, or else a spare, whichever first is not degraded.
From cluster version 7 it also reports `Unfit`, and the driver holds it down however slow the others are. Without that, a crowded cluster would hand the primaries back.

**Test.** `versions/unfit.rs` has one to four such nodes, among three and five, with and without a shortage of CPU.

**Cost.** Where both replicas are unfit, the rows are copied first, and payments fail until then. If every other node is degraded too, the primary stays.
