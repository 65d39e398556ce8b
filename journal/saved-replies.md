# Forgetting replies safely

**The problem.** A commit saves its reply, so that a resend after a failover does not run twice. Replies of gateways that had gone were deleted, and that rested on a guess: a gateway that was only paused
could wake, resend, and pay twice. And a partition that many gateways had used never became small again (seed 2000014137).

| Option | Against |
|---|---|
| Keep every reply | Unbounded |
| Leases on gateways | An answer would depend on a clock |
| **Delete the reply, and keep the fact**: a tombstone for each gateway, with its highest request | Tombstones grow too |

A request that a tombstone covers is not run again, and its outcome is unknown (08007). To bound the tombstones, the oldest are merged into one that covers every request first sent by a certain epoch.
A partition whose own nodes never fail would never get there (seed 2510000132), so it renews its epoch when it has many.
So forgetting can cost a client an answer, and never a second payment.
