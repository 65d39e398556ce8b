# Packet loss everywhere nearly stopped the cluster (partly open)

## How it showed

With 15% of all packets lost, payments waited for 4 s and more, and blocks got 40001.

## Cause

Linux sends a lost packet again after 200 ms, and doubles that for each further loss. Everything on the link waits behind it. A commit crosses
several links, so nearly each one met such a wait with its locks held.

## What was tried

At first, links between nodes were given a timeout of 20 ms (`TCP_RTO_MIN_US`, since Linux 6.15) that does not double (`TCP_THIN_LINEAR_TIMEOUTS`).
On a crowded machine the rig's clients then made 70 to 200 transactions a second under that loss, where they had made 25.

But a node knows that its network is bad only by its RTTs. So one lossy machine was no longer failed over, and contended work still waited 1.2 to 1.7 s
after the fifth second. That breaks a promise, and the change was undone.

## Fix

The timeout is now 50 ms, and does not double. That is longer than the 40 ms for which a peer, such as one on 0.2, delays an acknowledgement: a mixed cluster resent 24 of 226,000 segments under load, and none while idle.
A node also counts as slow if [most of its paths are lossy](promises-39-a-very-starved-cluster-keeps-a-lossy-machine.md#fix), however short its RTTs. If all are, nobody is healthy, and nothing moves.

The fault rig, on a crowded machine, at about 1,000 transactions a second without a fault:

| | Before | After |
|---|---|---|
| 15% lost everywhere: transactions a second | 30 | 194 and 209 |
| Its longest wait | 8.4 s, with 17 `40001` | 1.1 and 1.5 s, with none |
| 15% lost at one machine: the longest wait of the others, and after 5 s | 1.4 s, 0.06 s | 0.7 s, 0.13 s |

## What is left

A commit still crosses several links, and each loss costs 50 ms. Older kernels refuse the shorter timeout, and none was tried.

## Cost

A link whose peer's whole machine stalls for over 50 ms resends needlessly, and a thin stream does not back off for its first six tries.
A machine that loses a few percent of its packets is failed over later than it was, or not at all, since it holds the others up less.

## Test

`lasting_retransmissions_are_degradation_however_quick_but_one_stall_is_not`, in `net/health.rs`, which was seen to fail without the fix. Real loss needs root: `tests/faults/run outages --acts lossy-all`, and
`tests/known-issues/cases/slow-loss-everywhere.py`, which asks for 80 transactions in 8 s. It got 29 before, and 66 to 114 after.
