# A slow or busy store is given up

## How it showed

A tester of outside dependencies: at 350 kB a second the archive never caught up (outside-4), and a restore ended after a second of 503s (outside-6).

## Cause

Every request had 30 s in all, and five quick retries.

## Fix

A read fails only after 30 s of silence. A restore tries each again for five minutes, with growing pauses.

The client does not tell how an upload progresses. So one has 30 s and the time that 100 kB a second needs, and that rate is halved after each that runs out, down to 4 kB.

## Tests and cost

`a_large_segment_has_the_time_that_a_slow_link_needs` and `a_restore_outlasts_throttling`. A store that takes an upload and never answers is noticed later. A command that is given a wrong address fails after 20 s, not one.
