# A promotion waited for partitions that served

## How it showed

`archive::promotions::a_node_that_cannot_fetch_does_not_stop_the_others` ran out of time once, on a starved machine. With random pauses of the nodes, its steps did so in 1 of about 35 runs: "10 of 12 partitions serve".
`cluster start` did the same every time, beside an emptied node with a full disk.

## Cause

The placement driver takes an empty partition to fit any node, and ordered its move to the full one again and again. Each time the learner found no room and was dismissed. Its primary served, but said that it was changing, which the command takes for not serving.

The first guess was wrong: that a recovery had chosen the full node as a backup replica, which could not log. It is chosen in most runs, logs, and is then replaced.

## Fix

A primary whose learner has just been dismissed for room says that it is the primary. The move is still listed among those that are wanted.

## Test

`limits::partitions_whose_move_finds_no_room_are_seen_to_serve`. The first failure's log is lost, so only its symptom shows that this was its cause.

## Cost

None.
