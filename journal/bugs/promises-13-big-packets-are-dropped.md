# A machine that dropped only big packets held up payments for 4 s

## How it showed

With a wrong MTU on one machine, payments on the others waited 4.0 s, once.

## Cause

The first large packet blocks its connection, and each replica finds the other silent. Pings and proposals are small, so the faulty one could win the failover, and then reach no new backup.
A silent link was also replaced by a fresh one, on which the machine seemed well again.

## Fix

A packet with a proposal is padded to 1,600 bytes, and the hello that opens a connection to 4 kB. So such a machine wins no failover and opens no link.

## Test

`a_machine_that_drops_large_packets_does_not_win_the_failover`, which was seen to fail without the fix, and `no_link_opens_on_a_path_that_carries_only_small_packets`.
On real processes the wait of 4 s did not show again, before or after.

## Cost

8 kB for each new connection, and up to 3 kB for a change of epoch. The previous release ignores the padding.
