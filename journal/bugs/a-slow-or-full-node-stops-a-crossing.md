# Open: one slow or full node keeps a standby from crossing a gap

Found by a tester of standbys, far-1, far-2 and far-6.

## How it shows
One node reads the store at 5 kB a second, or is at its memory limit. No node crosses a gap, and a promotion has 100 of 200 archived rows.
With no gap, `promote` runs out of time on a slow node that the others have passed.

## Cause
By reading: `load_everywhere` waits without a limit, and `check_can_load` does not ask about memory. `drain` renews its patience while any node receives bytes.

## Fix
None has been tried, so there is no cost.

## Test
In `tests/known-issues/cases`: `standby/a-slow-node-stops-a-crossing.py`, `standby/a-full-node-stops-a-crossing.py` and `standby/a-promotion-waits-for-a-slow-node.py`.
