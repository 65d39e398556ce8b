# The bill below SQL

## The problem

At 4e19f9b6 a tap took 47,500 instructions and a three-shard `pay` 91,300, against targets of 30,000 and 70,000. The question was whether the layers below SQL still did any large piece of work twice.

**None was found, and both targets are missed.** `pay` lost about 1,600 instructions and two allocations, and a tap about 100. Nothing was timed.

## The bill

This is from before the changes, with LTO. The allocator, `memcpy` and the tables are charged to their callers, and an inlined function to the one that holds it.

| Stage | Tap | `pay` |
|---|--:|--:|
| Trees, on both replicas | 5,300 | 9,900 |
| The coordinator | 2,600 | 7,300 |
| Branches, their steps and their outcomes | 200 | 6,100 |
| Shipping runs, and acknowledging them | 2,400 | 6,100 |
| Building records | 1,200 | 4,900 |
| Locks and claims | 2,500 | 4,300 |
| Coding messages | 1,200 | 4,100 |
| Parsing records, and the slots | 800 | 3,500 |
| Packets and frames | 900 | 2,800 |
| The log's tail | 600 | 2,100 |
| Tasks and events | 500 | 2,000 |
| Write sets | 1,300 | 1,700 |
| The gateway | 800 | 800 |
| SQL, the connection and the rest | 25,100 | 32,500 |
| The bill's own clients and driver | 2,400 | 3,200 |

A `pay` makes 1,240 calls, of 74 instructions each. In a profile of three real nodes on a crowded host, only `Tree::get` had 3% of the user time.

## What was tried

Eight changes were counted in two incremental builds with LTO, and each one's gain was read from the functions that it touches. Inlining shifts between such builds, so a figure is good to about 150.

| Change | `pay` | Kept |
|---|--:|---|
| Work is decoded into a pooled step, and a vote is passed by reference. Work was copied four times on its way from the packet | −890 | Yes |
| A key that ends within its head is found by its length. Heads are loaded whole, and long lengths are a cold path | −470 | Yes |
| A prepared branch remembers its slot, in place of a map from attempts | −290 | Yes |
| A write is built in its place | −130 | No |
| Work is encoded by reference; a run is found out of line | 0; 0 | No |
| The head of a change is written in one piece | +90 | No |
| A prepared branch's locks are folded over, not stepped through | +100 | No |

The last five are [a patch](patches/below-sql-trials.patch). The first three and the head took `pay` from 93,020 to 91,450, `pay:production` from 144,340 to 142,320, `block` from 127,560 to 126,700, and a tap from 48,220 to 48,150.

They change no behaviour. On 400 seeds from sixteen of its ranges, the simulator's fingerprint of every packet and log write was the same before and after.

## With a profile

`make count` builds without a profile, but `make build` has one. Much of what is left is the cost of calls and moves, which a profile removes by itself. So the bill was also built with the flags of `scripts/build`, for our crates only.
It was trained on eleven of its own cases, these three among them, so a real node will gain less.

| | Tap | `pay` | `pay:production` |
|---|--:|--:|--:|
| Before, without a profile | 47,500 | 91,300 | 142,000 |
| Before, with one | 40,340 | 77,560 | 119,870 |
| With one, and all eight changes | 39,840 | 76,170 | 117,680 |

## Not built

These are estimates from the profiles. Together with [the earlier list](what-a-slot-need-not-say.md#not-built) they come to about 5,000.

| Option | It would gain `pay` | Why not |
|---|--:|---|
| A backup keeps the positions that it has prefetched | 700 | An earlier write of the same group may have moved them |
| A new page is not zeroed | 490 | It needs unsafe code. Callgrind counts `rep stosb` by the byte, and all of `memset` has 0.3% of a real node's user time |
| A claim is given the row that its caller has read | 300 | The bounds would rest on the engine's word that the row is still the committed one |
| A run is encoded once for the log and the wire | 250 to 450 | A follower that lags needs the present path too |

## A packet's first buffer
In 0.6 a `production` tap allocated 13,660 to 13,760 bytes from run to run, against a ceiling of 13,700. The futures of a request had each grown by a few dozen bytes.
The largest avoidable part was elsewhere: each of its 2.8 messages can begin a packet of 2,000 bytes, though together they take 500. A packet now begins with 1,024.
That tap now allocates about 12,920 bytes, and `pay` makes 0.3 more allocations, since a larger packet grows once more. It was not timed.
