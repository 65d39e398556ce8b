# A move keeps a node in one turn for ever

## How it showed

The simulator's seed 8770001423 never ended. One node went round the loop of `Node::turn`, in which time does not pass. A real node would have hung, with one core busy.

## Cause

A partition had been closed for a move, and its blocks had ended. A whole transaction that ran on the same node was left, with a branch that had been silent for 10 s.
The move told it that it was in the way, but did not back off, since it does not wait for such a one. The notice was more work for the turn, after which the move was looked at again, and sent another.

## Fix

That notice is sent only while the partition has an interactive transaction, which is what it is meant to end. The move then backs off. See `transaction/src/participant/switchover.rs`.

## Test

`a_move_does_not_keep_a_node_in_one_turn`, in `simulator/tests/seeds.rs`, runs that seed, which does not end without the fix. A change of the protocols may redraw it.

## Cost

None.
