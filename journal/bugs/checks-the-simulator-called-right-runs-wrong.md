# The simulator called right runs wrong

Four of its checks failed seeds in which the cluster had kept every promise. No limit was raised. The seeds are those of f939824; each failed before its
change and passed after it, with the product and the random draws unchanged.

| Check | Seeds | Cause | Now |
|---|---|---|---|
| Log left over | 700093463, 810030349, 7810010535 | The simulated disk keeps a random part of what it is told to trim, and that was counted. | Only what the node has not trimmed counts. |
| Rows left over | 2700008189 | Five live gateways had 69 saved replies, one in each slot, as they may. | A partition may pass 4,000 bytes only if all but 500 are such replies, in the first 16 slots. |
| The feed | 8700013640, 9700051654, 9810022498, 9810034712 | A dead gateway's request committed just after the audit. | If the feed has such a commit, a second audit must find it. |
| The search for an order | 8700015768, 8700030881, 9700017917 | It ran out of tries. | It searches again with 60 times as many, and still fails if those run out. |
| Waits in moves | 4733 | A transaction queued for crowded rows for 268 ms in the warm-up, and all of its 566 ms were charged to a move that began later. | The warm-up and the moves are timed apart, each against the same 500 ms. |

The last made `make test` fail on a machine with 48 cores or more.

**Left.** The limit cannot tell a queue for a transaction's own rows, which no promise bounds, from the cost of a fault. About one timed seed in 10,000
waits 520 to 650 ms that way: at f939824, 810510997 and 100810523373 in the warm-up, 100810051991 and 2810511433 beside a fault.

**CI** now also runs the checker with functions, pages, triggers, designs, expiry, backfill, the feed, splits and shares, which only `make test-faults` did.
