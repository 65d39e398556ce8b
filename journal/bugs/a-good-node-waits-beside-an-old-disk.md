# A good node waited for good beside an old disk

Found by the simulator, seeds 8055000424 and 808055000450.

## How it shows
A cluster of two machines has just been given a node, and is splitting and moving its partitions. All lose power, and another node returns on an old disk. The new node logs that its peers know nothing of its epochs, and its partitions stay stalled though every node runs.

Eight more of 210,425 seeds stall with that message: 808055000587, 8055000765, 800055000870, 56045153, 56046505, 1056023570, 1056034605 and 2056026501. At least two have three machines, with old disks in turn.
All but 800055000870 pass at dbdc9d0b. They were not traced, and 1056023570 and 2056026501 fail without `doubts-outlast-voucher` too.

## Cause
It is taken for [a rehearsal's latecomer](a-disk-that-missed-its-rehearsals-start-overwrites-rows.md). Both seeds pass at dbdc9d0b, and with either of two rules of 58b179e5 taken out: the mutants `doubts-outlast-voucher` and `promise-excused`.
The first guess, `own-nodes-judge`, was wrong.

## Fix
The doubts about latecomers are gone. A peer now objects to a disk only if that names a start which the peer never made, and one such peer is not enough. See [the rule](../rehearsals.md).

## Test
`no_good_node_waits_beside_an_old_disk` runs the ten seeds. The model of epochs checks in every state that no good disk is denied, and fails without `TwoMustDeny`.
