# An accepted loss dropped a log whose rows were on their way

Found by a tester of recovery, recovery-6 of 0.6.

## How it showed
One disk was lost while another node was away. The cluster said that partitions had no good replica, so the operator accepted the loss. After the absent node had returned, 83 of the 400 changes of an acknowledged `UPDATE` were gone.

## Cause
Two mistakes. A recovery's leader that had only the log named no node that it waited for, which the command line took for a loss.
And under the order, that leader dropped its log if no rows had begun to arrive within 3 s. A sender runs two transfers at a time, so the others merely waited their turn.

## Fix
The timer is gone. Under the order every member answers the recovery, and the log is dropped only if no answer has rows that reach the record at which the log begins. That record was committed, so any replica that reaches it can be continued.
Otherwise the log is handed over, as without the order. A leader without rows asks the last complete replicas, and names those that have not answered.

Two other places drop a replica. One needs two complete replicas of a later epoch elsewhere, and its timer only delays that. The other needs a follower's proof that this node's memory is old.

## Test
`an_accepted_loss_keeps_a_log_however_long_its_rows_take` and `a_log_that_waits_for_its_rows_names_the_node_that_has_them`, both seen to fail. The mutant is `log-kept-for-rows`. The epochs' model has no accepted loss.

## Cost
A recovery under the order waits for as long as a member that has the rows cannot send them.
