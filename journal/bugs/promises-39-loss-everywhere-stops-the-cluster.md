# Packet loss everywhere nearly stops the cluster

## How it showed

With 15% of all packets lost, payments waited for 4 s and more, and blocks got 40001.

## Cause

Linux sends a lost packet again after 200 ms, and doubles that for each further loss. Everything on the link waits behind it. A commit crosses
several links, so nearly each one met such a wait with its locks held.

## What was tried

It is open. Links between nodes were given a timeout of 20 ms (`TCP_RTO_MIN_US`, since Linux 6.15) that does not double (`TCP_THIN_LINEAR_TIMEOUTS`).
On a crowded machine the rig's clients then made 70 to 200 transactions a second under that loss, where they had made 25.

But a node knows that its network is bad only by its RTTs. So one lossy machine was no longer failed over, and contended work still waited 1.2 to 1.7 s
after the fifth second. That breaks a promise, and the change was undone. It could be made again if a node also judged itself by its share of retransmissions.

## Test

`tests/known-issues/cases/slow-loss-everywhere.py` shows it, and so does `tests/faults/run outages --acts lossy-all`.
