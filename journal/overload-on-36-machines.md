# Overload on 36 machines

## The questions

They were written down before any machine was borrowed. One machine cannot answer them, since its loopback has no queue for each node.

1. Does the convoy on busy wallets, which made [48 machines fall to 40% of their load](metastable-overload.md#on-48-machines), show with 0.5 on 36? Is it gone with link gaps, turns and the new admission?
2. Does the one-way delay show a real network's queue? Or does the hosts' CPU steal open gaps that only add latency?
3. What do the new rules cost at Kestrel's rate for each node, with no fault?

36 is the smallest cluster that has the old rules' thresholds of 32 nodes behind it, and it is the size of the simulated trials. 200 machines are worth borrowing only if these hold.
