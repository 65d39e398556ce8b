# Frequent changes of other objects held up payments on a busy machine

## How it showed
`tests/faults/run neighbours` has never given `wait:neighbour` a clear pass. Beside five changes of unrelated objects a second, payments took two to five times as long as in the control, and sometimes over a second.

## Cause
There are two.

- **Every transaction waited while a change of the schema is in doubt**, since it cannot tell whether the change has been acknowledged. That lasted until the slowest partition has voted, and a block can meet one change at each
  step. So a node that hesitates for 200 ms held up, for as long, payments that do not need it. With no slow node the cost is four round trips or so.
- The verdict includes the checker's ledger, which waits for its own three hot rows and deadlocks on them. With no neighbour at all it took 0.43 s on a quiet machine and 1.6 s on a busy one, against a limit of 0.5 s.

It is not restarts or planning. A payment that follows a change took about a millisecond longer, even with 500 tables.

## Fix
A transaction that has waited for two commit times asks the change's coordinator whether it has been decided (`Txn::wait_for_schema`). If not, the old schema was still the latest after the transaction began.
So it goes on exactly as one that began before the change, and is validated likewise. It need not ask where the change has not prepared. The answer needs no confirmation, since no other node can commit that attempt.
One that has already been run again for a change, or whose step is known to use what this one redefines, waits as before.

To start under the old schema without asking was rejected. The order in real time would then rest on the definers alone, and those leave out temporary objects.

## Test
`a_change_of_schema_that_waits_for_a_vote_holds_up_nobody_else`, in `transaction/src/tests/waits.rs`, fails without the fix. The mutant `schema-undecided` always answers yes.
On five processes, with one paused for 0.2 s at a time beside constant changes, 10 of 12 payments waited for it before the fix, and none after.
`frequent_changes_of_other_objects_cost_a_payment_only_a_few_round_trips`, in `engine`, guards the cost when no node is slow.

## Cost
One request for each transaction or step that meets a slow change. A block that passes a change, and only then uses what that redefines, gets `40001` later, as one that began a moment earlier does.
`Body::IsUndecided` is new in cluster version 3.

## What is left
Everyone still waits if the node that hesitates is the change's coordinator, or is its backup while the decision is logged; see `a-change-in-doubt-holds-up-everyone.py`. `tests/faults/run neighbours` has not been run again.

## A fix that was undone

For listed-50, 17f0e908 let a statement pass a change that had long been in doubt, and ran it again only if it relied on what that redefined. A tester of the fix showed that statements do not name all that they rely on (doubt-1 to doubt-4).
After an acknowledged `GRANT` had opened a schema on the search path, an `INSERT` committed in the old table. Catalogs, a new role and a type that hides a built-in one were missed too. A wait is better than that.

## Why a new protocol does not help

Cluster version 5 allowed new messages, so three designs were thought through. None was built.

- **Acknowledge a change only once every partition has its outcome.** A partition in doubt then knows that the client has not been told. But another session can see the change on a node that has heard, and `shardline_outcome` can tell of it. A statement that follows either must see it too.
- **Hide the change everywhere until all have its outcome.** The word that all have it is one more message, and a partition that awaits that is in the same doubt.
- **Send the partitions a list of what the change cannot affect.** That is the undone fix from its other side, and is as safe as the list is complete. Even a new table changes `pg_class`, and can hide a name.

Only the coordinator and its backup know whether the change has been decided. So the wait lasts until one of them answers or is failed over.
