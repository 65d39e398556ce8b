# Polling on small machines

**The problem.** [Polling](the-tail.md) was tuned on 32 cores. Real machines often have four, which a node's four shards share with clients and a network tunnel.

## Method

On a quiet virtual machine, each of four nodes got four CPUs, with a load generator and a TCP relay that added 0.8 ms to a round trip. That stands in for a tunnel, and nothing stood in for steal.
[A patch](patches/polling-trials.patch) changed the way of waiting every 0.4 s, in one run of 17 s for each column. Figures are the medians, over tenths of a second, of the cross-shard p50/p99 in ms, and then the CPUs that were busy.

| | 32 CPUs, 20,000 tx/s | 32 CPUs, 100,000 | 4 × 4 CPUs, 4,400 | 4 × 4, 20,000 | The same, and a spinning process on each | 4 × 4, flat out |
|---|---|---|---|---|---|---|
| Always spin for 50 µs, then naps of 25 | **2.12/2.9**, 12.8 | **2.38/3.3**, 21.6 | 4.95/6.3, 7.8 | 6.96/9.9, 11.8 | 8.73/13.9 | 62,400 |
| Sleep at once | 2.58/3.5, 10.6 | 2.70/3.7, 19.8 | **4.85/5.8**, 5.2 | 6.43/9.1, 9.8 | 7.92/11.9 | 59,200 |
| Only spin, for 100 µs | 2.54/3.5, 10.7 | 2.38/3.4, 21.3 | 4.86/5.9, 5.3 | 6.78/9.9, 10.0 | 8.90/15.7 | 60,000 |
| Naps of 50 µs | 2.39/3.2, 9.1 | 2.80/3.8, 18.6 | 4.96/6.4, 5.8 | 6.53/9.0, 10.4 | 8.29/14.0 | 64,800 |
| Naps of 100 | 2.66/3.5, 8.1 | 3.10/4.1, 17.8 | 5.22/6.3, 5.2 | **6.57/9.0**, 9.8 | **7.96/12.1** | **64,000** |
| Naps of 200 | 3.23/4.3, 7.4 | 3.38/4.5, 16.3 | 5.48/6.9, 4.7 | 6.69/8.9, 9.3 | 7.67/11.0 | 62,400 |
| Only the first shard polls | 2.50/3.4, 10.8 | 2.62/3.6, 19.9 | 5.00/6.0, 5.8 | 6.62/9.5, 10.4 | 8.51/12.3 | 60,000 |
| A shard's time in the run queue, in the first row and the second | 0.5%, 3% | 0, 0 | 16%, 6% | 34%, 26% | 50%, 43% | 38%, 36% |

## The choice

No one way is best, but the run queue tells the cases apart. The bold entries are what a shard now chooses: short naps while it queues for under 4% of the time, long ones above 18%, and sleep in between.
Before, it slept above 15% and otherwise polled, so a lightly loaded small machine was at the threshold.

In a later sitting the finished rule had 2.1/3.2 with 12.2 CPUs in the first column, 5.1/6.5 with 5.7 in the third, 7.0/9.9 with 10.2 in the fourth, and 63,000 flat out.
Those are whole runs of 4 or 5 s, one each, with no run of the old rule beside them. So they show the saving of CPU, but no gain in latency.

**A wrong guess:** that polling burns the CPUs at 20,000 tx/s. It takes 2 of the 13. Sleeping and waking take most of the rest.

**Not measured:** real steal, under which sleeping may be better than any nap.
