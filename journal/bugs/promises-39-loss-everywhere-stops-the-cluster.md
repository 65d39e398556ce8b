# Packet loss everywhere nearly stopped the cluster

## How it showed

With 15% of all packets lost, payments waited for 4 s and more, and blocks got 40001.

## Cause

Linux sends a lost packet again after 200 ms, and doubles that for each further loss. Everything on the link waits behind it. A commit crosses
several links, so nearly each one met such a wait with its locks held.

## Fix

Links between nodes ask for a timeout of 20 ms above the RTT, which does not double while few packets are in flight (`peers/retransmission.rs`).
The first needs Linux 6.15. On older kernels `rto_min` on the route does the same.

## Test

`a_link_does_not_wait_200_ms_to_send_a_lost_packet_again`, in `server/src/peers/handshake.rs`, fails without the fix.
`tests/faults/run outages --acts lossy-all` shows the effect.

## Cost

A machine that stands still for over 20 ms gets some packets twice. No format changed.
