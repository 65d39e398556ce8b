# An open transaction could fill a node with small statements

## How it showed
Found while looking for siblings of security-11. In one block, reads of long keys that do not exist, updates of one long row, and deferred triggers each grew without bound, though no statement passed its budget.

## Cause
Locks, earlier versions of a transaction's own writes, and deferred events outlive their statement, and only inserts were refused at the limit.

## Fix
Work for a branch that holds over 64 kB gets 53200 once all such branches on the node hold over an eighth of the limit, and four times what the node has left. The same goes for a transaction's deferred events.

## Test
`an_open_transaction_cannot_fill_a_node_with_small_statements`, in `budget`. It fails without the fix.

## Cost
Two lookups for each job that a partition runs. Not measured. One transaction can take four fifths of a node's free memory, and no longer all of it.
