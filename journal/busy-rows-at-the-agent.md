# Busy rows: what a last agent waits for

A household's payments all pass through its last agent, so the time for which that holds a row bounds their rate.
In the scale simulator's `busy-rows` scenario, a third of all commits found no stamp left in their ticket's generations, and waited for another under their locks.
With room for 126 commits in a row on each partition, in place of 32, the cross-shard p99 of two seeds went from 3,315 and 6,724 ms to 1,452 and 1,989.
