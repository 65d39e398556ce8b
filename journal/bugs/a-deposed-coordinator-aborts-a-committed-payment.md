# A deposed coordinator aborted part of a payment that had committed

## How it showed

[Once, in the fault rig](../promise-checks.md#5c159935-amid-the-fixes-after-ee58cf27): a payment at a hot row was acknowledged just after the network split.
Its debit and its credit were saved, and the row that it inserted was not.

## Cause

1. A coordinator hands its decision to a [last agent](../last-agent.md), which commits. The coordinator is failed over, and does not know it.
2. Its successor hears the outcome, logs it and acknowledges it. So the agent forgets the decision.
3. The old coordinator asks the agent, which has no decision and presumes abort.
4. It passes that on to the participants. One that the successor has yet to reach aborts, and later acknowledges the commit as a repeat.

A presumed abort is true only for one who has not acknowledged a commit, and here the partition had, by way of another primary.
A coordinator's other aborts need no such care: until it has delegated, nobody else can commit its attempt.

The rig's logs do not show these steps. The test below forces them, and loses the same row.

## Fix

After any refusal by its agent, an abort or an error, the coordinator stays in doubt until its backup has confirmed that it still leads, in the term in which it delegated
(`Txn::delegate`). Then no successor can have acknowledged anything, so the refusal is true.
If the term ends first, it tells nobody anything and does not run the job again. The gateway sends the request to the successor, which the participants ask too.

## Test

`a_deposed_coordinator_does_not_abort_what_its_last_agent_has_committed`, in `transaction/src/tests/hot_rows.rs`. Without the fix the payment is acknowledged and the participant's row is missing.
The mutant `refusal-confirmed` takes the rule out. It survives 1,500 seeds of the simulator, so it is that test which guards the rule.

## Cost

An attempt that its agent refuses, or whose job ends in an error there, takes one more round trip to the coordinator's backup, with no fsync. Its participants keep their locks for that long.
A commit costs nothing more. No message or format has changed.

## What is left

The rule is the coordinator's alone, so it holds as soon as a node is upgraded, whatever the others run, and before `cluster finalize`.
A node that runs 0.2 still has the bug for the transactions that it coordinates. A participant cannot tell its abort from a true one.
