# An open block that had only added to a hot row stopped every payment to it

A tester of the first fixes of 0.7 found it: contention-1. It came with [turns to draw](../turns-to-draw.md), and no release has it.

## How it showed
Eight clients called a function that adds to one account and inserts with a serial id. A block added to that account and stayed open. No payment committed until it ended, and nor did any plain addition.

## Cause
Waits for the account's turn made the row hot. Its payments then went to groups, which needed the row alone.

## Fix
[The turn is hot instead](../hot-turns.md), and a group's members add in escrow.

## Tests
`sql/tests/engine/hot_turns.rs`, the seeds from 3,600,000,000, and the mutants `group-late-turns`, `group-claims`, `group-adds` and `group-addition-events`.

## Cost
None that was measured. A function that draws between two additions goes on beside such a block, but one at a time.
