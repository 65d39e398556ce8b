# Open: a promotion at a gap waits out its timeout for a node that dies

Found by a tester of the fixes, stragglers-4.

## How it showed
A standby node died while `promote` waited for a crossing. The command waited until its `--timeout`, and then blamed the healthy nodes. No commit was given up.

## Cause
By reading: nodes restart on the new copy, so `await_crossing` waits for any that is absent.

## What was tried
Nothing. A restart takes as long as the copy is large, so a fixed limit would fail some promotions that work.

## Test
`tests/known-issues/cases/standby/slow-a-promotion-waits-for-a-dead-node.py`.
