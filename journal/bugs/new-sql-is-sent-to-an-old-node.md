# New SQL is sent to a node of 0.3

Found by a review of the documents, listed-65.

## How it showed
In a mixed cluster, a join with `pg_stat_statements` failed or not by which node led its partition.

## Cause
Only a plain call of a session's function kept a statement at its gateway.

## Fix
Until the upgrade is finalized, a statement that names a new function or view runs at its gateway. `shardline_lock_waits` was found to warn already of the old nodes that it leaves out.

## Test
`new_sql_is_not_sent_to_a_node_of_the_previous_release`.

## Cost
Until then, each statement's words are searched.
