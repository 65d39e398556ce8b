# Two empty disks and a node that was down served old rows

## How it showed

A partition's backup stopped, the other two went on, and later both came back empty. The backup's rows were served as current. A damaged log, or a
plain `forget`, did as well as an empty disk.

## Cause

Recovery counted only forgotten nodes as able to have gone on unseen. An emptied node took the stale node's directory, and answered like one that had
promised nothing.

## Fix

The top 24 bits of an incarnation are drawn once for each log. So an answer shows whether its node still has the log that an epoch named. A replica that
lacks a record which both replicas had is known to be old too, and its partner's commit point now counts as such a record. Recovery refuses if two of an
epoch's nodes are lost, new or old. The same goes for one, if it was promised an epoch all by itself.

A new member sends nothing until its first directory is synced, or a crash would make it count as a lost disk.

**What no fix can do.** On three machines, take a third node that was away, and two lost disks of which one is an old copy that shows no gap. Every byte on the three
disks is then as after a power cut with at most one lost disk, which must be served. That is the case of "no third machine" in `docs/concepts/promises.md`.

## Test

`nor_after_two_empty_disks_whatever_the_third_node_has_missed` in the model check, whose rule `new-logs-forget` has a counterexample when it is dropped; seeds from
5,500,000,000, with the mutant of that name; `shardline-checker two-disks --circumstances third-away`.

The model used to demand a recovery after any two empty disks of which one was the arbiter's, and after a lost disk that had been promised a lone epoch. Both can
hide acknowledged writes, so it now allows a refusal there: if two nodes of one epoch are lost, emptied, or replicas on old disks. It still demands every saved record of whatever is served.

## Cost

Availability: after two empty disks the third's rows are refused even if they are current, since it cannot know. `forget --accept-data-loss` serves them.
Two starts on one log now differ in 40 random bits, not 64. No format changes. The rule for new logs applies from cluster version 3.
