# Frequent changes of other objects hold up payments on a busy machine (open)

## How it showed
`tests/faults/run neighbours` has never given `wait:neighbour` a clear pass. Beside five changes of unrelated objects a second, payments took two to five times as long as in the control, and sometimes over a second.

## Cause
There are two.

- **Every transaction waits while a change of the schema is in doubt**, since it cannot tell whether the change has been acknowledged. That lasts until the slowest partition has voted, and a block can meet one change at each
  step. So a node that hesitates for 200 ms holds up, for as long, payments that do not need it. With no slow node the cost is four round trips or so.
- The verdict includes the checker's ledger, which waits for its own three hot rows and deadlocks on them. With no neighbour at all it took 0.43 s on a quiet machine and 1.6 s on a busy one, against a limit of 0.5 s.

It is not restarts or planning. A payment that follows a change took about a millisecond longer, even with 500 tables.

## Fix
None. A transaction could start under the old schema, and be validated against the prepared change as it ends, as one is that began earlier. Then the order in real time would rest on its definers alone, and those leave
out temporary objects. That would risk a wrong answer to save a wait, and has not been tried.

## Test
`a-change-in-doubt-holds-up-everyone.py`, among the known issues. `frequent_changes_of_other_objects_cost_a_payment_only_a_few_round_trips`, in `engine`, guards the cost when no node is slow.
