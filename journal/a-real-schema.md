# What a real schema costs

## The problem

Kestrel's `production` variant has three indexes, three foreign keys and a change feed. It ran at half of plain's rate. A tap took ten hops for six, and on 200 simulated nodes the cross-shard p99 was 642 ms.
The bill left out the feed's reader and its trimming, which proved to be 16,000 instructions of a tap's 106,000.

## Tickets

A [ticket](tickets.md) went to the oracle, on to its backup and back, and a shard had one under way at a time. It now asks both replicas at once, and the oracle logs its ceiling ahead.
An answer serves all earlier tickets, so they are pipelined, each through the next relay. A slow relay then costs one period, and needs no timeout.

| Option for a tap | Why not |
|---|---|
| Log the commit beside the ticket, at a guessed timestamp | A new primary could not tell whether the guess had held, unless the oracle logged it |
| The gateway asks, and the oracle answers the coordinator | Seven hops, but the oracle's messages go by pairs of shards |
| Share a node's tickets in memory | Asking the first shard is the same code as asking a relay |
| A rate limit that adapts | A fixed one bounds the oracle's load by arithmetic |

So a tap keeps eight hops. It waits before it locks, if its statement has lately published in one partition. On 200 nodes that took the commits which wait with their locks from 183,000 a second to 55,000, and costs a tap about 1,000 instructions.

Each commit moves the clock on by up to a span for every partition, and a generation has 32,256 spans. So with 16,000 partitions three commits in a row would use one up. The oracle now opens up to 16 at once.

`run --nodes 200 --warmup 2 --ramp 2 --seconds 4 --riders 400000 --no-drain`, with the feed read and no reports. One seed each, so the differences between `production`'s rows are weak evidence. The balancer is still moving primaries then.

| | Gaps at a relay and the oracle, µs | Of 220,000 | Cross-shard p50, p99, ms | Tap's p50 | Busiest tunnel |
|---|---|--:|---|--:|--:|
| Plain | | 219,300 | 28, 88 | 12 | 80% |
| `published` | 200, 200 | 218,800 | 35, 110 | 28 | 90% |
| `production` | 200, 200 | 214,100 | 40, 133 | 32 | 92% |
| The same on later code, where taps wait first | 200, 200 | 208,100 | 40, 175 | 33 | 91% |
| With twice the relays | 100, 350 | 207,000 | 43, 182 | 35 | 91% |
| **As it is** | 300, 400 | 216,500 | 38, 119 | 31 | 87% |

**The oracle's machine also has the settlement row**, and is the busiest without any tickets. Moving the oracle off a hot partition is not built.

**With its reports, and for longer, `production` does not hold the peak** (`--seed 1 --warmup 3`, 7 s for the first row and 6 for the others).

| | Of 220,000 | Cross-shard p99, ms | Commits a second that fell back on the oracle's stamp |
|---|--:|--:|--:|
| At first | 186,900 | 1,543 | 17,228 |
| Waiters woken in the order of their lanes | 194,100 | 695 | 11 |
| With no publication | 219,800 | 142 | |

The backlog behind a cut had used up each ticket's generations. What is left begins in the fifth second, when the node that then has the settlement row is sent 1.4 times the packets that it can take. That was not traced.
The slot read only 106,000 of 184,000 commits a second in that run.

One run of `published` on 1,000 nodes, before that change, held 398,000 of 1.1 million. One node, which was no relay, was sent ten times what it could take, and a relay 1.2 times. Plain was not run beside it.

With a round trip of 2 ms (`--extra-round-trip-us 800`, no steal), the cross-shard p99 is 12.7 ms against plain's 10.9 on 4 nodes, and 14.5 against 11.3 on 12.
Through relays it was 16.1 on 12, and 16.7 for 15.4 on 16, so they now begin at 21 nodes. The rest is probably the commits that follow a cut or a reader, and need a second ticket.

**A wrong guess:** the bill's second sync was blamed on the ceiling alone. It stayed once that was logged ahead. The lone payments came faster than generations are opened, and each such round counted as a sync. They are now 1 ms apart.

The model has 8.5 million states and ten rules. Those for cuts and new terms, and `oracle-paused`, now have directed tests. The marks for a share of a counter and for a new catalog still have no mutant.

## Instructions

Without LTO. Plain got cheaper meanwhile, so each cell is what `production` adds to it.

| | Tap | Three shards |
|---|--:|--:|
| Before, with no reader | 26,200 | 71,400 |
| The new tickets, with the reader counted | 42,200 | Not counted |
| Events read in place, the outbox trimmed by range, and its size added up only now and then | 28,100 | 70,100 |
| An insert's remote entries and parents compiled; two allocations fewer; timestamps written faster | 25,700 | 48,400 |

Of a tap's share the reader has about 8,000, a third of it for `pgoutput`'s text. The index entry and the outbox's row take 4,000 in the two replicas' trees, and the bill's idle rounds about 2,000.

Not built:

- **An event still repeats its row.** A put could name the bytes that its event has in the same record. That would save about 85 of a tap's 494 logged bytes, and no instructions.
- **A partition can still get two jobs,** such as an account's credit and its index entry. But the second has no header, session or fiber.

## Expiry

A row with one index took about 31,000 instructions to expire. A delete no longer reads its key again, and files no event unless a publication takes expiry's.
The first saves about 5,000.

Flat out with everything on, sweeps deleted 16,400 rows a second of 20,500 after the first minute, since each began slowly again. One now starts with its predecessors' overrun as a head start.
That alone starved the feed, whose waits queued with the long jobs: the slot fell 28 s behind, and expiry waits for slots. With those waits out of the queue, sweeps deleted 29,100 a second of 24,000, and a node's rows fell from 100 MB to 73.
The slot's lag, sampled every 15 s, was 2 s at most but for one sample of 4. Each is one run on a crowded host. A payment then takes about 150 µs or more, against about 85 for plain.

## TLS

Rustls read a peer's socket 4 kB at a time, and once more to find it empty. It is now one call. With TLS a payment then took 78 and 92 µs, against 86, 85 and 80 without. The change was not timed by itself.

## Real nodes

Four nodes of one core on a host with four times its load, logs in memory, 512 clients for 7 s, in turn. `production` did 18,000, 16,900 and 22,000 a second, and plain 21,600, 24,200 and 23,600.
A payment took 107, 116 and 94 µs, against those 86, 85 and 80. The slot's median lag was under 0.2 s. It has since been [timed on a quiet machine](production-measured.md).
