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

## What is left
Read in the code, and not seen: both stay marked if the second gets SIGTERM while the first writes its last marks, and that write lasts over 30 ms more.
