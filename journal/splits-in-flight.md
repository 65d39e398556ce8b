# A split's steps in flight

## The problem

A split wrote 64 KiB, and waited until both partitions had that on two disks each. Where fsyncs took 5 to 50 ms it made 2 MiB a second, so a partition of 2 GiB would take 18 minutes.

## The options

Only the last was built. The others were judged by reasoning.

| Option | Against |
|---|---|
| The [checkpoints' budget](background-bytes.md) | It allows 128 KiB for each fsync, so it is bound by latency too. |
| Larger steps | One record of 2 MiB holds up a shard's turn, and every commit behind it on a quick disk too. |
| A window that follows the measured delay | A shared disk's fsyncs vary more by themselves than a step changes them. |
| **Further steps at a fixed rate, up to 2 MiB** | On a disk that takes under 20 MiB a second, a commit can wait behind 1 MiB. |

One step may always be in flight, as before. Another may follow 1.5 ms later without waiting. So an fsync carries what 20 MiB a second add during one fsync, whatever its latency.
That lengthens a commit by the rate's share of the disk's bandwidth: a sixth at 125 MiB a second.

The child already numbered the steps of a wave's other parents, and refused one that came early. The coordinating parent now sends those too, and a step that is refused is sent once more after its predecessor.
So no message changed, and a child of release 0.5 takes them.

## Measured

In the transaction crate's test cluster, a parent of 400 chunks whose backup is 40 ms away splits in under 1.6 s. One chunk for each round trip is 16 s, by arithmetic.

Three real nodes of two cores split two partitions of 65 MiB beside 300 payments a second, with 25 ms added to each fsync. Each figure is of one run, on a crowded machine.

| | The wave, with its commit | MiB a second | Payments' p99 in the median second; the worst, ms |
|---|---|---|---|
| Before | 10.4 s | 6 | 123; 334 |
| After | 2.5 s | 26 | 134; 338, and 110; 115 once all had split |

That is four times as fast here. The gain grows with the disks' latency.
