# A removal called off another node's drain

Found by a tester of the operator's tools, tools-4 of 0.7. Release 0.6 has it too.

## How it showed

Of three machines, one was drained and then another was removed. The drained node got half of the rows again, without a word. Stopping it as planned stopped every partition.

## Cause

The placement driver calls off a drain when too few machines would be left. That is meant for orders that race, but only `drain` was refused beforehand, and `remove` was not.

## Fix

One function, `needed_leaver`, says whose drain would be called off. A node refuses a removal by it, and names the drained node.
`cluster forget` had the same effect. It cannot refuse, since the machine is gone, so it says that the drain has ended.

## Test

`membership::no_command_ends_another_nodes_drain_in_silence`.

## Cost

To go down to one machine, remove the drained node first.
