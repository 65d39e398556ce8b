# A block's read missed a payment that had been acknowledged

## How it showed

By reading [the rule that asks both replicas at once](../confirming-blocks.md). No release had it, and no seed of the simulator had found it.

## Cause

1. A payment is acknowledged. A participant has yet to hear the outcome.
2. A block reads that row, and waits for its lock. The backup attests the epoch at once.
3. The backup takes over, hears the outcome and acknowledges it. The coordinator forgets the decision.
4. The old primary asks, is told "abort", and answers with the old row. Both replicas have named one epoch.

A ReadIndex follows the read. An attestation may precede it, so it vouches for nothing that the primary has done since.
It is the third bug of this kind, after [a coordinator's](a-deposed-coordinator-aborts-a-committed-payment.md) and a snapshot's.

## Fix

| Option | Why not |
|---|---|
| Count an abort as a write of the branch's keys | Slices, lent rows and a change of the schema are not among those |
| A ReadIndex for each step that has waited for a lock | The work may also arrive after the abort, and then waits for nothing |
| **An attested step waits until the partition's last abort of a prepared branch is durable** | Chosen. At a deposed primary it never is |

## Test

`an_attested_read_at_a_deposed_primary_does_not_miss_a_forgotten_commit`, which reads the old row without the fix. The mutant is `attest-after-abort`.

## Cost

A block's step that comes within one fsync of such an abort waits for the rest of it.
