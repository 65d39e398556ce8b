# A founder's zone passed for another machine

## How it showed

Three machines each had a node of 0.3 and one of 0.4 with `--zone`, and `cluster init` went to one of 0.3. Six of 24 partitions had both replicas on one machine, for about two seconds.

## Cause

The zone was stored behind the machine's label. A member withholds it before version 4, but a node with no cluster must put it in its hello, for the first placement. 0.3 took the whole field for the label.

## Options

- Send the zone in a message after the hello: `cluster init` could overtake it, and a new cluster would begin with moves.
- Refuse such a pair: the node of 0.3 has recorded the hello by then.

## Fix

The zone follows the release's name, which 0.3 only displays (`cluster/zones.rs`).

## Test

`the_previous_release_reads_the_same_machine_with_or_without_a_zone`, which was seen to fail.

## Cost

None.
