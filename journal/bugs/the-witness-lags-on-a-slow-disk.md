# The witness lagged by seconds on a slow disk

## How it showed

With an arbiter whose fsyncs took 0.5 s, its disk was 1.5 s behind; with 2 s, on three nodes, 4.2 s. Two old disks and a power cut in that time would go unseen.

## Cause

Only the arbiter was told, however slow it was.

## Fix

While a report is still unanswered at the next beat, two [onlookers](known-2-two-old-disks-and-a-paused-witness.md) are told as well.

**What no fix can do.** On three machines there is no other disk. The lag could be bounded only by holding commits until the arbiter has synced, and then one slow machine would stop payments.

## Test

Seeds from 5,500,000,000 slow the arbiter's disk, with the mutant `stand-ins`.

## Cost

Two more reports for each written partition and beat, while its arbiter is slow. No format changes.
