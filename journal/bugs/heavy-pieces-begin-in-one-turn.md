# A statement's pieces all made a heavy call in one turn

## How it showed
`SELECT count(*) FROM t WHERE id > repeat('x', 50000000)` on an empty table held a node of 1 GiB for 244 ms, and then got 53200. Only the budget ended that turn, so a larger node should be held for longer; that was not measured.

## Cause
A fiber runs until its second checkpoint before it first yields, and 256 jobs may begin in a turn. Each of the node's partitions built and encoded the value before any gave way.

## Fix
A fiber yields at once after a heavy call. While it lives, the other jobs of its transaction yield before they run (`fiber::run_in_group`), and so go on one in each turn. Other transactions are not held back.

## Test
`after_one_heavy_call_the_rest_of_its_group_wait_their_turn_and_nobody_else_does`, in `fiber`. It fails without the fix.

## Cost
A transaction that handles values of over 128 kB takes one more turn each time that one of its jobs is woken. Not measured.

Under `ulimit -d` the same statement still held a node for seconds, which was [fixed later](a-fiber-without-a-stack-holds-its-node.md).
