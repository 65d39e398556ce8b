# A lossy node stays a relay for tickets

## How it showed

At commit `b60fce76`, `simulator trace 1207000060269` has a published commit wait 0.72 s, where 0.5 is allowed. A machine had turned lossy 5 s before. It had been failed over, and had found itself degraded.
The commit ended a millisecond after its node had given up on the relay, and had been answered by the oracle itself. No answer was wrong.

## Cause

`feed::exchange` passes over a relay only if it is unreachable. The lossy node still answered, hundreds of milliseconds late, and each late answer started the 300 ms of patience again.

It was that small cluster's only relay. A real cluster has none or at least four, which it asks in turn, so the next ticket should make up for a late one. That was not measured.

## Fix

Found again by a reader of the journal, listed-61. The relays are chosen first among the nodes that have a replica. One that has been failed over as slow has none, and every node learns that from its routes.

| Option | Against |
|---|---|
| Pass over relays that are `is_suspect` | Under overload all may be. Every node would then ask the oracle, which [has saturated it before](../tickets.md#measured) |
| Pass over those that report themselves degraded | Only a node that watches the relay hears that. [Built](a-lossy-machine-holds-others-up-twice-more.md) for tickets that are overdue |

## Test

`a_machine_that_has_been_failed_over_as_slow_relays_no_tickets`, in `transaction/src/tests/tickets.rs`, which was seen to fail.

## Cost

In a cluster of over 20 nodes, a shard that needs tickets goes through the routes once a second.
