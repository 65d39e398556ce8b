# The feed's order disagreed with a definition that a transaction used

## How it showed

At bcdd59e6, seeds 9690014645 and 8690000829 fail with "the feed's order does not explain" a payment. The first was the only failure among 180,000 new seeds.
In both, the feed sends a payment after a change of a definition, though the payment used the old one. The stored rows were right.

## Cause

1. The change has all its votes, and asks the timestamp oracle for its stamp. That fixes its place in the serial order.
   But a coordinator's own branch prepares only with the decision, so in that one partition it is not prepared yet.
2. A payment that is decided in the same partition asks just afterwards. One reply brings both stamps.
3. The payment's task runs first. `check_definitions` counted only a prepared change, so the payment commits with the old definition and the later stamp.

The second seed has the same steps: partition 1 coordinates change 79, which gets its last vote at 0.133530 s. One request for two stamps follows, and payment 72 commits there with the old definition.

The reply need not be shared. While it is on its way to the change's coordinator, a payment there can read a row from a commit with a later stamp.

## A sibling

A transaction that has waited for a change for two commit times may pass it, if the change is still undecided. Other partitions ask the coordinator, which rightly says no once it has asked the oracle.
At the coordinator itself, `is_change_undecided` took "not prepared" for "undecided". So a transaction could start there under the old schema, after a commit with a later stamp had been acknowledged.

The other callers of `is_prepared` and `prepared_for` were read, and are right:

| Caller | What it asks | Why asking the oracle changes nothing |
|---|---|---|
| Preemption, abandoning, orphans, moves | May the branch be aborted? | It may, until its decision is logged. Its stamp is then never used. |
| `await_outcomes`, the waits of `NOWAIT` and `SKIP LOCKED` | May its client have been told of the commit? | Not before this branch has committed. |
| `reconfirm_pins` | Did the abort come from another partition? | A decider's own abort is always true. |
| `commit`, `remove`, `is_sealed`, votes | Is there a prepare record? | That is just what they mean. |

## Fix

Both now ask `Primary::schema_change_in_doubt`, which goes by `may_be_decided`.
Comparing the two stamps would spare a payment whose stamp is the earlier, but the change's may not have arrived. That was not tried.

## Test

`a_payment_does_not_commit_by_a_definition_whose_change_may_have_its_stamp` and `nothing_starts_at_the_coordinator_of_a_change_that_may_have_its_stamp`, in `transaction/src/tests/feed.rs`. Both see the old definition without the fix.
The simulator's race `OvertakenRedefinition` catches the mutants `redefinition-stamped` and `schema-stamped`, which undo the two halves.

## Cost

With a publication, a transaction that uses the changed definition, and ends in the change's own partition during that one round trip to the oracle, is run again. A block that commits just then gets `40001`, as it would a moment later.
If the oracle is slow, transactions that start in that partition wait for it, as those in all other partitions did already. No message or format has changed.

## Attack
Reading the change found no hole. The mutants `redefinition-stamped` and `schema-stamped` are caught, and 600 seeds of the races pass.
