# A restore has a later commit without an earlier one

Found by a tester of the known issues, listed-11 of 0.6.

## How it showed

One client inserted rows in turn through four nodes, one of whose clocks was 0.3 s ahead. A restore lacked rows below its last.

## Cause

A restore's instant was a reading of the hybrid clock, which orders only commits whose nodes have heard from each other.

## Fix

The cluster finds and records readings that were one instant everywhere, and restores and standbys go to those. [The design](../cuts-for-the-archive.md) has the proof that there cannot always be one, and the costs.

## Tests

`a_fast_clock_leaves_no_hole_among_commits_that_share_no_row`. The simulator restores to cuts and checks their real-time order, and its mutant is `archive-cut-synced`.
