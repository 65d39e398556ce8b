# A machine that was put back with its memory was not noticed

## How it showed

Found by reading. A virtual machine that is reverted to a snapshot keeps its incarnation. As a primary it served stale reads, and wrote other records under the same ids. As a backup it could take over with a short log.

## Cause

All fencing relies on incarnations.

## Fix

On each new connection a follower tells its primary how far it is. A primary that hears of a record of its own epoch which it lacks drops its replica, and goes on as with an empty disk.
No node accepts a proposal that inherits less than it knows to be durable.

The primary may have written as many records again. So the follower also sends a checksum of its last one, and takes no more until the primary has opened the stream anew.

A reviewer of the known issues saw that a reverted backup could take over without a commit that its arbiter had yet to hear of (listed-7). So could a reverted primary whose backup failed.
The first fix kept any backup that had connected anew to its arbiter from taking over. A tester of the fixes (witness-3) then reset a connection 0.2 s before a crash, and there was no failover, where 0.4 took 0.5 s.

What tells the two apart is that putting a machine back takes time (`replica/revert.rs`):

- If its clock goes on from the snapshot, the times in its pings fall behind for good. An arbiter that sees a replica lose 0.35 s accepts no proposal of it. A delay looks the same only until the next prompt ping.
- If its clock is set forward, it sees a pause of 0.35 s, and has to connect again. It proposes no failover after both of those.
  At first a mere pause could stop the failover: an earlier connection counted, and peers dial a silent node again. So the connection must follow the pause, and an old connection that ends with its goodbye now clears the suspicion: a reverted machine would lack a part of the stream.
  The test is `a_node_that_wakes_from_a_pause_fails_over_from_one_that_died_meanwhile`.

Either holds until the partner has answered 0.4 s later. A backup also refuses a proposal of its primary that lacks one of its records, and a primary reopens the stream of a backup that has fallen back.

**What is left.** Only a follower's last record is compared. A revert is not noticed as the partner fails if under 0.35 s pass from the snapshot to the machine's running again, or if both its clock is set forward and its connection to the arbiter survives.
The two that are left then get the same input as after a reset or a pause, where they must fail over. At most the last 0.3 s of commits are at stake.
The model found one more case: a backup that keeps its connections is reverted past a record that its primary takes over 0.4 s more to fsync, and the primary then fails.

## Test

`versions/reverts.rs`, with the mutants `reconnected-replica-waits`, `lost-time-waits`, `short-primary-refused` and `one-sign-is-no-revert`.
The first fix's test put a machine back in no time at all, which is a reset. It now takes 0.4 s, and covers both roles, both kinds of clock and a new epoch.
The epochs' model reverts a backup with `--kinds revert`, takes for granted that this is noticed, and has a counterexample without `revert-waits`. The simulator cannot copy a node's memory, so it tests only for false alarms.

## Cost

Two messages for each followed partition at each new connection, one of them since cluster version 3. The first write after it takes two more round trips. A follower hashes the last record of each run; not measured.
If a machine fails within 0.4 s of its partner's waking from a freeze that stopped its clock or broke its connections, their partitions wait until it returns or is forgotten.
No fix is possible: a machine that is put back by one commit, of which its arbiter has yet to hear, gives the two that are left the same input.
The case `slow-a-stopped-clock-beside-a-crash-stops-the-failover.py` is expected to fail.

Any pause of over 10 s used to do that too, since peers closed a link that had been silent for so long. The author of the fix above found that. A silent link is now kept until another replaces it, a dial is refused, or 64 MiB wait on it.
The test is `a_link_to_a_paused_peer_is_kept_however_long_that_is_silent`, which was seen to fail.
