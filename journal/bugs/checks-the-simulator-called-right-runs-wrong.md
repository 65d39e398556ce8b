# The simulator called right runs wrong

Four of its checks failed seeds in which the cluster had kept every promise. One limit, on rows left over, now has a narrow exception. The seeds are those of f939824; each failed before its
change and passed after it, with the product and the random draws unchanged.

| Check | Seeds | Cause | Now |
|---|---|---|---|
| Log left over | 700093463, 810030349, 7810010535 | The simulated disk keeps a random part of what it is told to trim, and that was counted. | Only what the node has not trimmed counts. |
| Rows left over | 2700008189 | Five live gateways had 69 saved replies, one in each slot, as they may. | A partition may pass 4,000 bytes only if all but 500 are such replies, in the first 16 slots. |
| The feed | 8700013640, 9700051654, 9810022498, 9810034712 | A dead gateway's request committed just after the audit. | If the feed has such a commit, a second audit must find it. |
| The search for an order | 8700015768, 8700030881, 9700017917 | It ran out of tries. | It searches again with 60 times as many, and still fails if those run out. |

**Still open: seed 4733.** It made `make test` fail on 48 cores or more. A transaction queued for crowded rows for 566 ms, nearly all of it before the first move.
The limit of 500 ms cannot tell such a queue, which no promise bounds, from the cost of a fault. About one timed seed in 10,000 fails that way: at f939824 also
810510997, 100810523373, 100810051991 and 2810511433. Seed 4733 passed for a while, but only because other fixes had changed its draws. [Its cause](an-old-transaction-waits-behind-chains-of-younger-ones.md) has since been found, and such waits halved.

**What failed.** Timing the warm-up and the moves apart, each against 500 ms, passed that seed. But it let a wait that spans both reach a second, so it was taken out again.
A check that is as strict would need the simulator to know whom each transaction waits for.

**CI** now also runs the checker with functions, pages, triggers, designs, expiry, backfill, the feed, splits and shares, which only `make test-faults` did.

**New seeds.** At 1fed24d, 2,500 from 830,000,000 into each of the ten ranges and the first pipelined one: 27,500 in all. None lost a write, gave a wrong answer or panicked.
One, 1830000701, waited 652 ms beside a slow link, where 500 are allowed. It has since been [traced and fixed](two-stalls-passed-for-lock-queues.md).
