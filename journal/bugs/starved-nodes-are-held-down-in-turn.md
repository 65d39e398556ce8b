# Starved nodes were held down in turn

## How it showed

The fault rig's plan `everything` was often not whole within 90 s on a crowded host. At 242f46bd a zone's drain and restart also cost blocks 4.8 s, the ledger 21 s, and twelve 40001s.
Its six nodes want about eight cores. On twelve of their own, the same seed was whole after all 15 acts, and its moves cost 0.84 s at most. On three cores, or beside busy loops, it broke again.

## Cause

We logged each survey of the placement driver, and each try of a swap. There are three causes.

1. **The driver kept changing its plan.** It holds a degraded node down only if most machines are healthy, but it asked that of the present moment. Starved nodes are degraded in turn, and one without roles is healthy.
   So one to three of six were held down for minutes, each giving its work to the next. Moves to those nodes stopped, and half-made ones were undone. This is [the ring](starved-nodes-fail-each-other-over-in-a-ring.md) again, in the driver.
2. **A swap among overlapping blocks took 10 to 45 s,** and closed its partition for up to 7 s. [That is known](moves-starve-among-queued-transactions.md#what-is-left), and beside the busy loops it seemed to be enough alone.
   With only eight partitions, [letting moves wait together](moves-crawl-beside-wide-blocks.md) should gain little, and was not tried.
3. **A node that has not been starved yet fails over one that has.** Each of the twelve 40001s came within 0.4 s of such a failover. Half were by the two nodes that had just restarted, and were starved a second later.

## Fix

For the first. A driver that finds the cluster crowded also counts as unhealthy the machines that were degraded in the last minute (`cluster/hold_down.rs`).

| Option | Against |
|---|---|
| Count those always | Unrelated faults of disks or links, on half of a small cluster within a minute, would end the hold-down |
| No hold-down at all while crowded | One noisy host under the driver would end it for a whole large cluster |
| For the third cause, take three unhealthy peers for crowding | Pongs do not say why a peer is unhealthy, so it would also act where all lose packets. Not tried there |

Runs of `everything --acts drain-zone --seconds 70`, on three cores each of a busy host. They are few and noisy.

| | Runs | Not whole in time | Changes in the number of hosts that the driver planned for | Failovers as slow |
|---|--:|--:|---|---|
| Before | 5 | 3 | 16, 26, 3, 11, 16 | 4, 26, 8, 9, 10 |
| The fix | 2 | 0 | 2, 3 | 4, 13 |
| The last two options together | 2 | 0 | 2, 3 | 4, 1 |

## Test

`nor_does_the_placement_driver_take_their_roles_in_turn`, which was seen to fail.

## Cost

For a minute after half of the machines were starved, one that is really slow may be offered roles as soon as it looks healthy.

## The third cause

A reader of the journal listed it, in listed-56. A node now takes the cluster to be crowded while most of its peers, and at least three, are unwell for no cause that it can see: their disks are quick, and its paths to them lose nothing.
With only two such partners it probes a few more nodes. To go by two was tried, and kept a backup with slow links from being failed over among three machines.

`a_node_that_is_not_starved_yet_fails_none_over_while_all_the_others_are` was seen to fail. The cost is that such a node fails nobody over for lack of CPU until 8 s after the others are well.

## What is left

The second cause. Blocks still waited for 4 to 5 s in every one of those runs.
