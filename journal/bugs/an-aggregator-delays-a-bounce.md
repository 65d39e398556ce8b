# A move cost a block its locks, if an aggregator delayed its returned work

## How it showed

With no fault, a block got 40001 during a drain (seed 9841004381), and another at its commit (seed 109841003732).

## Cause

Its work went to a former primary, which returned it by way of an aggregator. The block asked after it, and the answer, that there was no such
work, came straight and arrived first. In seed 59752 the answer to one step overtook that to the step before, in the same way.

## Fix

A block's work is returned and answered as it is sent, by no aggregator.

## Test

`a_paused_leader_of_cuts_costs_no_second_and_a_move_no_block`, in `simulator/tests/seeds.rs`, has the three seeds, which failed without the fix; 59752 still does. No test
forces that order, so a change of the draws may hide it.

## Cost

A hot node sends its answers to blocks one by one, as it gets their work. Not measured.
