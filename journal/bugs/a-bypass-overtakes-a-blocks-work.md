# The bypass of a slow link overtook a block's work

Found by a tester of the fix for changes in doubt, as a lead.

## How it showed
When one direction of one link began to take 90 ms, 5 of 14 blocks that altered a table got `40001` at `COMMIT`. With all of a node's links as slow, none did.

## Cause
After some 0.4 s the link is bypassed through a third node, and later messages overtake those on their way. A partition that is asked after work which it lacks, or is sent the next step, answers that the locks are lost.
A change of schema takes five round trips, so it is likely to be under way just then.

## Fix
For 0.35 s after a bypass begins, a block does not ask after its work there, and a change does not send an unlocking behind an unanswered locking (`may_overtake`).

## Test
`a_change_of_schema_commits_while_a_slow_link_is_bypassed`, with delays of 60 to 150 ms each way.

## Cost
In that time a block is slower to find a real loss, and a change keeps the locks of a failed try until the slow answer comes.

## What is left
A link that turns 0.25 s slow is taken for cut, and that relay still overtakes: 12 of 12 blocks got `40001` (a tester of the core's fixes, clocks-7). 0.4 does so too.
The same delay there would make every real cut cost 0.35 s more, so it was not added. `remainders/a-relay-overtakes-a-blocks-work.py` shows it.
