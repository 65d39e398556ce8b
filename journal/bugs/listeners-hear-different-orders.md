# Listeners on different nodes heard notifications in different orders

## How it showed

Twelve clients committed blocks with a `NOTIFY` on one channel, and each of four nodes had a listener. Two listeners' records differed at up to 31% of their places.
In PostgreSQL all hear one order, so caches that apply what they hear end up alike.

## Cause

A sender takes its number and posts to all mailboxes at one instant. [A fetch passed over senders that had not prepared](a-slow-nodes-notify-is-aborted.md#blocks), so it could deliver
a later number first, while another node's fetch came a moment afterwards and found both. When a fetch still locked its whole mailbox, under 1% differed.

## Fix

A fetch waits for all who have posted to its mailbox, prepared or not. It still locks only their keys, so no sender waits for it, and whoever posts later has a higher number.

## Test

`a_scan_of_what_has_committed_waits_for_a_slow_block_and_holds_up_no_writer`, in `transaction`. It replaces the half of a test that required a scan to pass over an open block.
The load above has no difference in 40,000 commits, most of them beside pauses and kills that failed partition 0 over. A slow node's blocks still get no 40001 under the load that showed those.

## Cost

A slow node's sender delays the notifications behind it until it commits. If it is silent for half a second before it prepares, it is aborted. No format changed.
