# A node that had just started refused big statements

## How it showed

Now and then, the 5 MB insert that sets up a test in `budget.rs` got `53200`, on a node of 128 MiB that was half a second old.

## Cause

Statements are refused when the process has lately grown by more than is left. The average that growth is measured from began at zero.
So for some seconds all that a node had at its start counted as growth, its replayed rows too.

## Fix

The average begins at the first reading (`server/src/node/process/memory.rs`). That costs nothing.

## Test

`what_a_node_starts_with_is_not_taken_for_growth`, in the same file.
