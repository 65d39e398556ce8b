# Wrong passwords were not counted while a rebuild waited for room

## How it showed

Found by a tester of limits, limits-1 of 0.7. With a limit of 3, 50 wrong passwords each got `57P03`, and the right one was then admitted.

## Cause

Since [failures are stored](a-lockout-ended-with-an-outage.md), a wrong password writes a row and a right one only reads. A partition whose backup replica waits for room refuses only writes.

## Fix

The primary then keeps the failure in memory. It always counts the stored failures and those in memory together, and stores both with the next.
To refuse right passwords too would have shut the role out until an operator had added a node.

## Test

`budget::full::wrong_passwords_count_while_the_system_partition_takes_no_writes`.

## Cost

Such failures are forgotten if that primary restarts. It cannot fail over then, since it has no backup replica.
