# A damaged partition number exhausted a node's memory

## How it showed

After a change in the order in which tables are iterated, the fuzz test `damaged_packets_do_not_stop_a_node` aborted on an allocation of 137 GB.

## Cause

A gateway kept its request slots in a vector, by partition, and grew that to fit any request. A block sends a request to the partition that a participant's answer says it has lost. Here that was number 4,294,967,295.

## Options

Refusing unknown partitions would also refuse one that has just been split off, which this node has yet to hear of.

## Fix

The slots are in a hash table. That costs a request about 100 instructions.

## Test

That fuzz test, which failed without the fix and passes with it. Its seeds are not fixed scenarios, so it may stop reaching this case.
