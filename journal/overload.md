# Overload

[`docs/reference/benchmarks.md`](../docs/reference/benchmarks.md) has Kestrel's figures. This is what lay behind them.

## Thousands of clients on one row

Kestrel at twice its peak never collapsed, so we took admission to be done. Then we gave the other workloads 6,000
connections. A place at a node lapses after 0.2 s at most, so that a dead partition cannot fill them all. But so did the
places of those who waited for a hot row, and all 6,000 got in. Each who left the lock's queue then had all the
others looked at again, until the node was taken for dead.

Four nodes on a busy machine, flat out for 4 s, one run each; tx/s.

| | 128 clients | 6,000, before | 6,000, after |
|---|---|---|---|
| `counter-stored` | 509; 477 | 6, and 5,882 failed | 479, and none failed |
| `swept-hot-row` | 10,841; 4,386 | 3,051 | 7,876 |
| `opposite-order` | 1,496 | 470 | not run again |
| `kestrel-statements`; `wholesale` | 5,248; 9,968 | 5,293; 10,379 | not run again |

Two things changed at once. A gateway lets only 48 whole transactions go to one home, and those places lapse only
while nothing finishes there ([since replaced](admission.md)). And a release looks only at
the waiters that it can help. A queue at the lock itself would be exact, but those in it have already prepared
elsewhere. A block has no home, so `opposite-order` gains nothing by the first, and is still **short of 80%**.
