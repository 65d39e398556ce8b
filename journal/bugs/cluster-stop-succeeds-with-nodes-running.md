# `cluster stop` succeeded with nodes still running

Found by a tester of the operator's tools, manual-4.

## How it showed
With two of three nodes paused, the manual's fence printed `Stopped 1 node.` and exited 0. The two woke, and went on committing.

## Cause
It stopped only the members that answered.

## Fix
It still stops those, and then fails and names the others. A refused connection counts as silence too, since a firewall or a restart looks the same.

## Test
`stopping_fails_while_a_member_may_still_be_running` in `server/tests/by_address.rs`.

## Cost
With `--address`, it also fails if a member was down already.
