# Release 0.3 can commit without a writer's vote

Suspected by a reader of the known bugs, listed-13, from [the fixes in 0.4](a-bulky-branch-was-committed-without-its-vote.md).

## How it showed
[These tests](../patches/missing-votes-in-0.3.patch) were run on `bcdd59e6`, in the `transaction` crate. None was repeated on real processes.

| Way | On 0.3 |
|---|---|
| 0.4's two tests, as they are | Pass |
| A bulky branch is asked to be the last agent, and is too busy. The coordinator's own hot row is unchanged | **The commit is acknowledged, and that branch's writes are lost.** The test lowers the bound of 2,048 branches to one, and plants the hot row's partner |
| A call that carries an early prepare times out on a lock, and the job goes on | The branch's earlier writes are lost. By reading, SQL cannot do that: it sends no early prepare where an error could be caught |

## Cause
Only `is_bulky && is_ready` records that a branch owes its vote, and sending it `Op::Register` clears that.

## Fix
0.3 cannot be changed, and later coordinators do not ask such a branch. But a coordinator of 0.3 may ask one on a newer node.
That now answers `Diverged`, which 0.3 knows, and so the attempt runs again.

## Test
`a_branch_that_owes_its_vote_and_cannot_be_the_agent_ends_the_attempt`, and the mutant `refusal-is-no-vote`. The models and the simulator have no coordinator of 0.3.

## Cost
None once no node runs 0.3.

## What is left
Beside this release it can no longer occur, since [0.3 cannot run there](../cluster-version-5.md): `an_older_cluster_is_not_joined_but_is_opened_after_a_kill`.
It still can on 0.3, and between 0.3 and 0.4. So the manual tells users of 0.3 to upgrade all at once.
A primary on 0.3 also has [no witness while its backup is copied](no-witness-while-a-backup-is-copied.md).
