# A report at a deposed primary missed half of a payment

## How it showed

It was found by looking for siblings of [the payment that was saved in part](a-deposed-coordinator-aborts-a-committed-payment.md), and then forced in a test.
A snapshot that began after a payment had been acknowledged showed its debit, and not its credit. The stored rows were right. No hot row is needed.

## Cause

1. A participant has prepared, and its coordinator commits. Before the outcome arrives, a snapshot pins the participant's rows. The pin is confirmed, and awaits that writer.
2. The participant is failed over, and does not know it. Its successor commits and acknowledges, so the coordinator forgets the decision.
3. The old primary asks, and is told "abort" by presumption. The pin awaits nobody now, so it outlives the term and is read without the write.

Whatever else a deposed primary does after such an answer needs its backup's word afterwards, and comes to nothing. A pin had been confirmed beforehand.

## Fix

When a prepared branch aborts, the pins that await it are confirmed again (`Primary::reconfirm_pins`). At a deposed primary that never happens, so they break when its term ends,
like any pin that still awaits a writer.

## Test

`a_snapshot_at_a_deposed_primary_does_not_miss_a_forgotten_commit`, in `transaction/src/tests/deposed.rs`. Without the fix the report reads the new debit and the old credit.
The mutant `pin-reconfirmed` takes the rule out. The simulator's seeds never showed this bug, so it is that test which guards the rule.

## Cost

After such an abort, the snapshot's reads in that partition wait for one round trip to the backup, with no fsync, or for as long as the partition cannot confirm. No message or format has changed.
A node that runs 0.2 still has the bug for the pins that it holds.

## The other places that abort

These were read for the same fault, and not changed.

| Who | Why it is safe at a deposed primary, or with a late message |
|---|---|
| A coordinator that has not delegated | Only its own branch can commit the attempt, and no later term has that branch undecided. |
| A gateway, before or after its hand-off; orphans and preemption | They end only branches that have not prepared, and the commit needs those to vote. |
| A last agent that declines | Only the one task that holds the registration can commit, and it has not. |
| A share's holder | It aborts a share only before that has a row. Its decision is announced once it is durable. |
| An answer to a question, a floor, an acknowledgement of a repeat, a failure for a client | Each is confirmed after it has been worked out. |
