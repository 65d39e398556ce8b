# The witness lags by seconds on a slow disk

## How it showed

With an arbiter whose fsyncs took 0.5 s, its disk was 1.5 s behind; with 2 s, on three nodes, 4.2 s. If it lost power then, with both replicas' disks put back, more than a second would go unseen.

## Cause

A position is witnessed only when the arbiter has synced it.

## Fix

None. With a fourth machine, an arbiter whose oldest write has waited 0.6 s is replaced, and [onlookers](known-2-two-old-disks-and-a-paused-witness.md) now make the new epoch known to a recovery.
On three machines there is no other disk. The lag could be bounded only by holding commits until the arbiter has synced, and then one slow machine would stop payments.
An arbiter that counts as failed for its disk now gets both replicas' disks [marked](two-snapshots-from-after-a-failover-serve-old-rows.md).

## Test

Seeds from 5,500,000,000 give the arbiter fsyncs of 550 ms, beside a fourth machine. None of 2,000 served old rows. The case of three machines has no test.

## Cost

None.

## What failed

Reporting to two onlookers while the arbiter was late made no difference in those seeds, and was not kept.
