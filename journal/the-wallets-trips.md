# The round trips of a real schema

## The problem

`cargo run -p shardline-bill wallet` counted 26 hops and 27 messages for a tap. Kestrel's cross-shard payment has 10 hops.

## Each hop's cause

The parts come from reading the code. The totals are counted.

| Cause | Before | Now |
|---|--:|--:|
| Client, and gateway to coordinator | 4 | 4 |
| The card's read | 2 | 0 |
| The account's read, whose key comes from the card | 2 | 2 |
| The day's spending, whose key comes from the account | 2 | 2 |
| The deferred writes, which [must hold their locks before a draw](ordered-sequences.md) | 2 | 2 |
| The entries' ids: to the counter, and from there to its backup | 8 | 4 |
| Prepare | 4 | 4 |
| Decision | 2 | 2 |
| | 26 | 20 |

**A wrong guess** was that parents' checks and index entries cost trips. They already go with the prepare.
Nor has `pay:production` 14 hops: that was its ceiling. It counts 10, as plain `pay` does, with its ticket fetched beside the prepares, and no change here was aimed at it.
`tap:production` has 10 against 6, since a commit in one partition has nothing to hide its ticket behind.

## Changes

| Change | Hops | Messages |
|---|--:|--:|
| A list of new rows draws all its ids with the first, if the plan shows that each will draw and none waits for anything else | 22 | 26.3 |
| What runs only when a write has found no row does not choose the coordinator | 22 | 28.0 |
| A function whose result needs no answer from its partition is run at the coordinator, which defers its writes | 20 | 25.9 |

The second gained nothing by itself: the trip for the card became one for `claim()`, which was sent whole. It does save a trip where the key is claimed in the payment's own body.

**Costs.** A repeated request is now a wrong assumption, and runs twice. Above about one in eight, the claim is waited for again. A tap sends 4,164 bytes where it sent 3,908, and allocates 534 times where it did 502, since more of its statements are shipped.
Rates and latencies were not measured.

## Instructions

These are by an optimised build without LTO, from before the second rebuilding of the payment's path. The first gain is from the profile, and the second is what remains of the difference.

| Change | Instructions | Hops |
|---|--:|--:|
| The above | 679,000 | 20 |
| `AT TIME ZONE` no longer parses the list of abbreviations | About 51,000 fewer | |
| `ON CONFLICT` of one row by its primary key is compiled; a tap has two | About 26,000 fewer | |
| [A draw asks both replicas at once](hot-draws.md) | | 2 fewer |
| All | 603,000 | 18 |

What is left is flat. A tap is 13.6 jobs, each encoded, decoded and set up, and its two entries still go through the general write.

**A guess that a measurement did not support.** A third of all taps write one agency's partition. By its instructions that is 5% of all the work, which would make its shard twice as busy as the others among 24, and so the limit.
[A patch](patches/reserved-shards.patch) gives such a primary its shard to itself, and passes its test. But on one crowded node of 8 shards, the busiest had only 1.09 times the mean of the samples in SQL and transactions, where that guess gives 1.3.
A reserved shard would then be mostly idle, and its node's others busier. So it is not merged. A quiet run on 24 shards would settle it.

## Not built

| Idea | Would save | What it needs |
|---|---|---|
| Draw before the deferred writes hold their locks | 2 hops, 6 messages | Each partition must show, with no clock, that nobody has held a conflicting lock since the draw |
| Send a run of reads in one partition as one piece, with the computing between them | 2 hops | Knowing that `a.id` is `v_account`, and shipping part of a function |
| Prepare with the writes that a draw waits for | Nothing here | The entries go to the same partitions afterwards |

`ALTER SEQUENCE … CACHE 100` should remove the 6 hops of the draw, for ids that need no order.
