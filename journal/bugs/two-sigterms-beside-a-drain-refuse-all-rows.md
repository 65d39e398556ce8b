# Two SIGTERMs beside a drain leave every partition refused

Found by a tester of marked disks, marks-5. 0.4 does not have it.

## How it showed
One machine of three was drained. Another got SIGTERM, and the last got it within 20 ms of that one's end. Both kept `log/unwitnessed`, so after a restart every partition was refused until an operator vouched.

## Cause
The first waits a second for its partner in vain, and stays marked. The second has yet to see that the first has ended, and does not wait.

## Fix
A marked node that gets SIGTERM first runs on for 30 ms. Then either replica waits, for up to a second, while its partner does not answer. The rule for sealing is unchanged.

## Test
`a_node_that_is_stopped_just_after_its_partners_end_is_sealed` and `either_replica_waits_to_learn_whether_a_broken_connection_was_its_partners_end`. Both were seen to fail.

## Cost
A marked node ends 30 ms later, or a second later beside a drain if its partner is silent.

## That only moved the window
A tester of the manual, manual-2, found the same with 0.94 to 0.98 s between the signals: the first gave up while the second was ending. No choice of delays closes that, since the second does not know that the first is about to end.

So the first now says so, after a third of its wait. A partner that is stopped before it hears has about half a second to end. One that is stopped later waits for the first.
The message is a `Witnessed` with a position before every record, which means nothing to 0.4.

The test is `either_replica_waits_for_a_partner_that_has_announced_its_end`, with the mutant `end-announced`.
Both still stay marked if one stalls for half a second as it ends, and they then end at the same moment. That is [two crashes at once](nodes-stopped-in-turn-wait-for-an-operator.md#what-no-fix-can-do).
