# Parsing once, and sending plans

**The parser** is PostgreSQL's own, through `pg_raw_parse`, which hands over the C parser's tree with no copy and
no limit on its depth. We did not time it against `pg_query`: behind a cache the difference cannot matter. It lacks
two things. An error has no position, so we look for the token that the message quotes. And it has no grammar for
PL/pgSQL, so we parse the control flow ourselves and give it each fragment. Our own small lexer serves that, and
splits statements.

**The cache.** A job names a statement by its text and its parameters' types, and any node can plan it. Nothing is
ever invalidated: plans belong to one version of the schema, named by a hash of its content. The catalog's own
version would not do, since it changes with every write to a reference table. Nor would a counter, since a change
that is rolled back would have its number used again.

Clients that send literals would miss the cache every time, so the lexer makes parameters of them. One lookup by key,
on one node without I/O, in two runs of `cargo run --release -p shardline-sql --example payments` on a busy machine:

| | µs |
|---|---|
| Prepared, 32 at a time | 3.7, 4.4 |
| With a literal, which is lifted | 5.0, 5.4 |
| Parsed and planned each time | 17.6, 17.8 |

**What goes to another partition.** The first idea was to name a piece by its statement and a number, and to have the
receiver plan the statement again. That is a few bytes, but planning must then come out the same on every node, and
each source of plans (functions, `DO`, cascades, DDL) needs a way to be named. We send the encoded piece instead. The
sender encodes it once; the receiver uses the bytes as the key to its cache, and decodes them once. Only this was built.

**Running them.** Rows are pushed through plain closures, and only what must wait is a future. Expressions have two
evaluators, one that cannot wait and one for subqueries and calls, which share all the operations.

The machine was too busy for timings to guide small changes, so we counted instructions with callgrind. The counts
include the gateway, locks, the log's records and the trees.

| | `tap` | `pay` |
|---|---|---|
| Once statements on one row had been spared their allocations and whole-row decoding | 63,100 | 131,800 |
| With a cheaper header on each job, and the schema found without a lookup | 61,000 | 128,800 |

We expected the futures' sizes to matter, and they did not: the largest on this path is 1.6 kB. What is left is flat.
On four real nodes under Kestrel, this crate's own code was 6.8% of the processes' CPU time, the allocator 6.7% and the
kernel 44%, so we stopped there. The goal had been 5 µs for `tap`; with the layers below it, it takes 10 to 11 on the
busy machine, of which 3 is what any statement costs.

**No statistics.** A plan is judged by how much of each key it names. Where that is not enough, the choice waits for run
time: a join carries two plans for its second side, and looks up keys if its first side turns out to be small.
