# Delays in spells slowed rebuilds without end

Found by an earlier tester of the network; known-53.

## How it showed
Where every path took 0.3 s longer in short spells, rebuilds slowed to 6 kB a second.

## Cause
A node pauses its snapshots when it sees delay, and blames them if that goes. A spell always goes, so each one lowered the limit again.

## Fix
Under a recent limit the pause lasts 6 s. A delay that comes back during any pause clears the snapshots, and lifts the limit.
In the test world seven of eight rebuilds had not ended after 600 s, and all now take about 30 s. On real processes six took 6 to 32 s.

The first spell can still set a limit, until the next ones lift it. So the known case, which allows no slowing at all, still shows. Spells that are over 6 s apart are not recognised.

## Test
`delays_that_come_and_go_do_not_bring_a_rebuild_to_a_crawl`, seen to fail.

## Cost
On a link that really is congested, each further step down takes a pause of 6 s, and not 2 s.
