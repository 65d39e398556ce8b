# The checker kills whoever has a dead node's process id

Found by a developer, while tracing [a node that ended without a word](a-node-ended-without-a-word.md).

## How it shows
As a check ends, it kills any process or thread that has since been given the id of one of its dead or removed nodes.
`make test-checker` alone used 55,000 ids in 226 s, on a host that has 32,768. Its checks run side by side, so the victim can be another's node.

## Cause
`Cluster::running` believed the number in the node's `pid` file, which outlives the node.

## Fix
It asks who holds that file's lock, as `shardline cluster` does. The other harnesses stop their nodes by that command, or compare the command line. There is no cost.

## Test
`a_process_that_has_a_dead_nodes_id_is_left_alone`, in the checker's `cluster.rs`.
