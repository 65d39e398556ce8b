# A new placement driver gave a replica to a node that was still slow

## How it showed
Seed 7000000035 got stuck with "1 takeovers long after a machine became slow", once its workload had changed. A lossy machine was given a backup replica 1.1 s after
its network had recovered, and was failed over 0.2 s later.

## Cause
Hold-downs live in the driver's memory, and partition 0 had just moved. The node's RTTs were falling through their limit, so its first report to the new driver said *marginal*.
That prolongs a hold-down, but does not start one. For one more tick it then judged itself degraded.

## Fix
A node that is not yet healthy reports itself degraded to a new driver for 4 s after it last reported so, which is the shortest hold-down. Its pongs are as before.

The first fix told any driver so, and `so_it_is_over_a_tenth_of_a_megabit` failed. Two of three nodes had been slow together, which holds nobody down. The one that recovered last was then held down, and replicas moved for nothing.

## Test
`the_feed_has_every_commit_once_in_a_serial_order` runs that seed, and fails without the fix.

## Cost
None under a driver that was already holding the node down. A node that has become healthy still escapes the rest of its hold-down when the driver changes.
