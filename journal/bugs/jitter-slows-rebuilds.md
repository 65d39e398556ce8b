# Open: on a network with heavy jitter, rebuilds slow to 6 kB a second

Found by the tester who checked every promise, census-5.

## How it showed
Every path of three nodes kept getting up to 300 ms of delay, with no loss. After kills and cuts, a few MB were not rebuilt in 100 s, in 3 runs of 5. Nothing was lost, and payments went on.

## Cause
`Throttle::tick` pauses the snapshots. If the delay happens to fall meanwhile, it blames them, and resumes at three quarters of their last rate. Each such chance compounds, down to 6,000 bytes a second.

## What was tried
No fix. A much higher floor where there is delay and no loss is the next thing to try.
The case below reached about that rate in 2 runs of 2, and took 3 to 9 s without jitter. In one run 0.4 was slowed too, to 90 kB a second.

## Test
`tests/known-issues/cases/network/slow-jitter-slows-rebuilds.py`.
