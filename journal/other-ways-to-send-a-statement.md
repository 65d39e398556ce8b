# Other ways to send a statement

## The problem

After [the last round](the-cost-of-a-statement.md), half of a tap was still the connection and its job. The aim was to take 10,000 instructions off a tap, and 14,000 off `pay`.
**Both are missed: a tap lost 400, and `pay` 5,800.** But only a prepared call in binary had ever been counted. Parse with each statement cost two thirds more, and a simple query a third more.

Counts are callgrind's, of an optimised build without LTO, one run each. Nothing was timed. The transaction layer changed a little meanwhile.

| Case | Before | After |
|---|--:|--:|
| `tap` | 50,400 | 49,900 |
| `tap+prepared` | 52,700 | 52,300 |
| `tap+extended` | 82,600 | 59,400 |
| `tap+simple` | 68,300 | 53,100 |
| `pay` | 103,000 | 97,200 |
| `tap:production` | 76,600 | 74,500 |
| `pay:production` | 151,600 | 149,400 |
| `read` | 31,600 | 31,400; 34,300 in another run of the same build |
| `update` | 36,200 | 35,900 |
| `wholesale-payment` | 69,400 | 65,200 |
| `wholesale-order` | 309,000 | 231,000 |
| `block` | 136,500 | 134,600 |
| `payment`, a block | 462,000 | 442,000 |
| `new-order`, a block | 1,960,000 | 1,824,000 |
| `wallet` | 516,000 | 511,000 |

`wholesale-order` overstates its gain. Its arithmetic used to count enough steps to reach a checkpoint, and under callgrind its time slice was then over, so it paused with its locks and others waited.

## What each change gained

They were built in three batches, so most gains are read off call trees.

| Change | Gain |
|---|--:|
| Parse takes its shard's earlier result for the same text and types, if that was planned in the same schema and scope | 12,700 |
| Such a statement keeps its form with untyped parameters. A new one had no bookmark, so statistics redacted its text at every call | 8,800 |
| The lexer counts its steps once a run, and a text with one statement is split without it | 8,600 for a simple tap |
| Texts that differ only in integers share the lifting of their literals ([`outline.rs`](../crates/parse/src/outline.rs)). One with a string still goes through the lexer | 5,000 more |
| A reply's columns are decoded once | 1,200 more |
| A deferred insert with no index entries or parents travels as edits, as one with them already did. Its partition starts no job | About 4,500 and 54 bytes for `pay` |
| A call for another partition is written and read field by field, into pooled registers | 1,500 for a transfer |
| Sums, differences and products of small numerics, integer operators in the general evaluator, and casts that keep a number skip the call and its weighing | 200 to 450 for each |
| A block keeps one timer for its idle waits | Up to 600 a statement |
| Prefetching is unrolled | 350 |
| A function's statements are counted without a reference count | 100 for a tap |

An insert that its coordinator refuses, or that is over 4 kB, is still sent as a piece. So a failed constraint is reported as it was.

## Wrong guesses

- **That keeping registers with their code would make calls much cheaper.** Entering a call lost 70 instructions, and leaving it gained 60, in swapping the caller back.
- **That real nodes would show a hot spot which counts hide.** In a profile of three nodes on a crowded host, the machine's loop had 1.8% of the user time, and no other function of these crates had 0.8%.

## What is left

A tap has 10,500 instructions in the connection, 13,800 in its job, and 3,600 in the count's own client and runtime. The disassembly of a dozen of the largest functions shows flags, borrow counts and moves, each of a few instructions.
These designs were estimated from it, and not built.

| Design | Estimate | Why not |
|---|--:|---|
| One path for Bind, Execute and Sync together, with the present stages | 2,200 | Every rule would be written twice |
| Inlining plain callees | 1,900 | Each wait and error would have to rebuild a frame |
| An addition in escrow as an edit | 4,000 for `pay` | A new format. A refused claim would rerun the transaction, where a piece takes an exclusive lock in place |
| Untyped parameters read once, not at Bind, for routing and in the job | 3,000 for `tap+extended` | They travel as text because their types may have changed |
| A block's uses kept apart from its deferred events | 600 a statement | Too little |
