# A few reports leave a cluster refusing inserts

Found by a tester of size and load, stress-6 of 0.6.

## How it showed
Nodes at 82% of their limit ran updates that added no bytes, beside ten read-only blocks. They went to 96% and stayed there. Long afterwards, every insert got `53200`.

## Cause
Snapshots could keep twice the room below the whole limit, which is past the line at which a node is full. The old leaves lie between live ones, so their pages stay resident once they are freed.
The estimate of the capacity counted holes as room only if rows had filled them.

## Fix
What snapshots keep counts as rows in that estimate, and they stop short of the line.

That alone still refused 220 inserts of 300. The node often crosses the line just after the snapshots have gone, and the estimate was then capped at the rows of that moment.
The cap now allows for the most that snapshots have kept.

## Test
`reports_that_have_ended_leave_room_for_inserts`, and `the_holes_of_a_snapshot_are_room_though_the_limit_was_passed_after_it`.

## Cost
Beside updates, a report or a backup loses its snapshot sooner. It may keep a quarter of the limit on a node that is half full, where it had a third. At 82% it may keep a 17th, where it had an eighth.
