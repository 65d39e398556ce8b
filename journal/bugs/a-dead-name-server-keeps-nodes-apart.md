# One dead name server kept a restarted cluster from forming

Found by a tester of outside services, outside-5.

## How it showed

Each lookup took 5 s and then succeeded. After 45 s no node had reached another.

## Cause

The lookup counted towards a dial's 4 s, and its late answer was thrown away.

## Fix

Dials share the background lookups that echoes had (`peers/names.rs`). They use the last known addresses, and wait without a limit of their own for a name's first answer.

## Test

`a_node_joins_by_a_name_that_takes_longer_to_find_than_a_dial_may`.

## Cost

After a name has moved, one dial may go to its old address.
