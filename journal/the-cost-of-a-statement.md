# The cost of a statement

## The problem

After [compiled programs](compiled-programs.md) and [the connection's two rounds](the-connection.md), 60% of a tap was still the connection and the job. Setting a job up cost more than running it,
and each piece at a participant paid most of that again. Counts are callgrind's, of an optimised build without LTO. A job's leave out its calls of the transaction layer.

| Instructions | Before | After | Budget |
|---|--:|--:|--:|
| The connection and the gateway's request | 18,800 | 12,100 | 8,000 |
| A tap's job | 18,900 | 13,400 | 6,000 |
| The three jobs of `pay` | 37,000 | 25,400 | 11,000 |

**All three budgets are missed.** The whole bills follow. They include the gains that the transaction layer made meanwhile; the first round here alone gave 52,100 and 117,400.

| | Tap | `pay` | Read by key | Update by key | A block of two updates | `wallet` |
|---|--:|--:|--:|--:|--:|--:|
| Before | 64,100 | 135,700 | 43,300 | 49,000 | 186,600 | 659,000 |
| After | 49,200 | 102,800 | 30,900 | 35,600 | 135,000 | 546,000 |

## What each change gained

They were built together, so each gain is read off call trees that keep whole chains of callers apart.

| Change | Gain in a tap |
|---|--:|
| Headers, scripts, pieces and replies are written and read field by field. A statement's values are decoded into its registers, and a reply into the last one's allocations | 3,100 |
| The connection cuts messages without atomics, keeps formats as bits, reads integers directly, reads the clock once for Bind and Execute, and builds errors out of line | 2,400 |
| A stack keeps one coroutine for all its life, and whatever a pause needs is boxed only then | 1,200 |
| A compiled statement writes its row from its registers into the reply. The rest of a reply is made only if there is any | 1,100 |
| A lone small result is appended to the output, and futures are built in place | 900 |
| Code remembers its definers merged with the session's, and its callees. A lookup knows the positions of its columns | 800 |
| The socket is watched for a hang-up only once a request is 40 ms old | 300 |
| A request is looked up once when it ends | 300 |
| `Value::assign` no longer builds its value on the stack | 200 |

- **Blocks** worked out, at every step, which names could hide the objects that they had used. Those sets are now immutable, and a shard remembers which one a step leads to
  ([`objects.rs`](../crates/sql/src/execute/validate/objects.rs)). Ending two steps fell from 12,200 instructions to 3,200.
- **`AT TIME ZONE`** split the list of abbreviations at each call, for 54,000 instructions of each `wallet` payment. It is now a binary search.
- **A reply** leaves out its eight empty fields from cluster version 4, which takes as many bytes off each commit's record and answer. No other byte has changed.

## Cache misses

A shard does so much between a connection's request and its answer that the connection's state is cold at both. It is now prefetched as the task wakes ([`working_set.rs`](../crates/postgres/src/working_set.rs)).
That adds about 600 instructions to a statement, which the first table includes.

The host was too crowded to compare runs. So each wake drew its variant at random, and was timed with its system calls. There were three nodes of two cores and 512 clients, flat out. The figures are means of six shards.

| Prefetched | µs for a wake | A second run |
|---|--:|--:|
| Nothing | 13.8 | 15.1 |
| The connection's future, of 2.3 kB | 12.8 | 14.4 |
| **Also its backend, socket and buffers** | **12.6** | **13.9** |

Adding the table of prepared statements and the input's header gained nothing in a third run. A quiet host has warmer caches, and may gain less.

## Options

| Option | Outcome |
|---|---|
| A fixed layout for jobs | Not built. Writing postcard's bytes directly got most of the gain, and needs no gate or second decoder. The derived code still defines the format, and tests compare the two |
| A piece without a job | Not built. It would need its own budget, panics and waits. A piece's job now costs about 3,400 instructions besides its code |
| Inlining plain callees | Not built. A call still costs 1,000 instructions, but the general operators read a frame by absolute slots, so every wait would have to rebuild one |
| A tag of its own for `Value` | Not tried. The disassembly shows that telling an integer takes only one comparison |

## Wrong guesses

- **That `Value`'s layout made registers slow.** The unaligned copies came from unwinding: a value that a panic might have to drop is built on the stack first. `ManuallyDrop` leaves two stores.
- **That a varint without a loop is shorter.** It takes 57 instructions, against 54. It stays, since it has no branch that depends on the length.
- **That the estimates would add up.** Item by item they came to 7,300 for the connection. Nearly every item came out half as big again, in bounds checks, reference counts and moves of results.

## What is left

No item is above a fifth. The connection has 1,500 in tokio and the socket, 1,500 in the gateway's request, 1,800 in Bind and Execute, and 600 in routing.
A tap's job has 2,200 in the machine's loop, 2,000 in its two calls, 2,400 in encoding and decoding rows, and about 5,000 around the machine.
Upserts, deletes and lookups by an index still use the general operators, and they are much of `wallet`.
[A later round](other-ways-to-send-a-statement.md) gained little here, but much for other protocols.
