# A simulated client began a transaction after the audit

Found by the simulator, seed 8052000399.

## How it showed
A commit was called lost, though the next transaction read it.

## Cause
The check was wrong. `Session::work` asked for an earlier outcome, and did not look again whether the workload had closed meanwhile.

## Fix
It looks again.

## Test
That seed.

## Cost
None.
