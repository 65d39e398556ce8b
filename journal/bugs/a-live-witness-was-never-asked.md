# A live machine was never asked to be the witness

Found by the simulator, seed 5573161798, and traced by a tester of the known bugs, listed-1 of 0.6.

## How it showed
A primary lost its arbiter and all its other partners but its backup. Three seconds later both replicas were put back to old disks, and those were served. Another machine had been up throughout.

## Cause
A primary that knew of no live spare asked three members, moved on by one a second, and did not skip those that had failed to answer.
Besides, a recovery's roll call compared only epochs' numbers. So it ignored a stand-in that knew a later position in the same epoch.

## Fix
The search skips members that have not answered, and asks two more for each, so its reach triples with each heartbeat. It begins at once, and does not wait for the better sites.
The roll call also has a member answer in full if it knows of a durable record beyond every log.

## Test
`any_one_member_that_is_left_replaces_a_lost_arbiter_in_time` tries each of 13 spares, and `the_roll_call_heeds_a_later_position_in_the_same_epoch` each stand-in. Both were written first, and failed. The mutants are `wider-search` and `roll-call-position`.

## Cost
A node that knows of no live spare pings every member that could be one, until one answers.
