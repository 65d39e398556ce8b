# A drained node's last commit fails a report

## How it showed

In the simulator's seed 7470011089, at e3612c0, a read-only block got `Lost`, which is 40001, during a drain with no fault. Promise 46 forbids that.

## Cause

A pin tells whether a late commit is before its cut by the stamp of the node that decided it, and gives up if that node is no member of the cut. A node that leads nothing is no member.
The drained node had decided a commit as a last agent and then given up its last partition. The cut was made while the outcome was still on its way to a participant.
The same could follow any decision, a share's additions, or a stamp of the oracle.

## Fix

A node that gives up its last partition sends its clock to the other replica, ahead of the proposal, so the next primary has it before it leads. For 10 s that node passes this *last stamp*
to the leader of each cut, ahead of its reply. What the leader has heard before the cut was stamped before the cut. So it tells the pins, and they take in the commits that it covers.
Any later stamp of that node still breaks a pin, and so does any stamp if one of these messages is lost.

To make such a node a member was rejected: every cut would have to wait for nodes that lead nothing, and those are often the slow ones.

## Test

`a_report_takes_in_a_late_commit_of_a_node_that_has_given_up_its_last_partition`, in `transaction/src/tests/moves.rs`, gets `Lost` without the fix.
The model of cuts has the rule as `LastStamp`, and finds a wrong answer if the leader takes one after the cut. The mutant is `last-stamp`. It outlasted 4,000 seeds, so two tests guard the rule's limits.
`a_last_stamp_covers_no_later_commit_of_its_node`, also in `moves.rs`, forces the order in which that mutant, or one that ignores the stamp's time, shows a report half of a commit.
A unit test in `snapshot/pin.rs` also catches one that ignores its node.

## Cost

Three new messages, from cluster version 3 on. They are sent only in the 10 s after a node has given up its last partition.
