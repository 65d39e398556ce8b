# A planned grace outlasted its restart

Found by a tester of recovery, recovery-3 and -4 of 0.6, and a lead of the same tester.

## How it showed
- A node that was cut off while a restart was canceled kept partitions on one replica for the whole grace, up to an hour.
- So did a node that came back and died before it was taken back.
- A `cluster restart` that was interrupted in its last 0.6 s left its node out of work for five minutes.

## Cause
The cancel was repeated for 3 s only. Nothing else ended a grace early. And the command gave the full grace, slept, and only then ordered the restart.

## Fix
A cancel is repeated every 2 s until the latest deadline that the node ever announced. A grace ends 10 s after the node's next start is listed.
The full grace comes with the order to restart, and the node itself waits for its partners to hear of it. `--prepare` says that the node is ready before it waits.

## Test
`a_node_that_misses_a_cancel_learns_of_it_later` and `a_node_that_returns_and_dies_is_not_waited_for_until_its_planned_grace_ends`, both seen to fail. `a_node_that_has_been_given_its_full_grace_restarts_without_the_command` kills the command.

## Cost
One message to each member every 2 s, for the rest of a canceled grace.
