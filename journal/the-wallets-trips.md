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

## Not built

| Idea | Would save | What it needs |
|---|---|---|
| Use a number before its counter's backup has confirmed it, and wait for that only to answer or decide | 2 hops | A new rule, with a model. No error or notice may show the number earlier |
| Send a run of reads in one partition as one piece, with the computing between them | 2 hops | Knowing that `a.id` is `v_account`, and shipping part of a function |
| Prepare with the writes that a draw waits for | Nothing here | The entries go to the same partitions afterwards |

`ALTER SEQUENCE … CACHE 100` should remove the 6 hops of the draw, for ids that need no order.
