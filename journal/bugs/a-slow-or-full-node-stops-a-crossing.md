# One slow or full node kept a standby from crossing a gap

Found by a tester of standbys, far-1, far-2 and far-6.

## How it showed
One node read the store at 5 kB a second, or was at its memory limit. No node crossed a gap, and a promotion had 100 of 200 archived rows.
With no gap, `promote` ran out of time on a slow node that the others had passed.

## Cause
A crossing waited for every node that had begun to load, and failed if any did. `promote` waited while any node received bytes.
And `--without`, which a dead node requires, also gave up the commits beyond a gap. So did each node that the command left out by itself.

## Fix
Once the nodes that have loaded hold every partition, they wait as long again, and at least 20 s. They then switch without the rest, even their leader. A slow node goes on loading, and follows.
Meanwhile it reports that it cannot load, as a full one does, so no crossing or promotion waits for it. A load that only takes a node back is still called off by any failure, or all would restart again and again.

`promote` leaves out a node that can be spared once the others have read the archive to its end 20 times more. A time would not do, since a node may go by its leader's old reading.
It now waits for a crossing with `--without` too. Only `--before-gap` gives those commits up.

## Test
`server/tests/archive/stragglers.rs`.

## Cost
Until such a node has caught up, some partitions have one copy in the standby. At a gap, `promote --without` takes up to 30 s and a load more.
A node that cannot fetch costs a promotion 10 s, and not 4.
