# One budget for a statement

**The problem.** Each known way for a statement to explode had a check of its own: a charge for each kept row, a count of
bound nodes, a limit on copied operands, several limits on depth. A review found five more ways, such as 421 bytes
of nested `IN` that took 5.6 GB and ignored the timeout. And every panic aborted the node, so `SELECT ROW() IN (SELECT)` killed
one node after another.

## Stopping a statement

| Option | Why not, or why |
|---|---|
| Return an error from each check, as before | Cloning, comparing and printing cannot fail. A cache could keep what was made after a swallowed interrupt |
| Fail in the allocator | It may not unwind, and a null pointer aborts |
| A process for each statement, as PostgreSQL has for each session | Rows and locks belong to one thread |
| **Unwind from the checkpoints that already slice time** | Chosen. Their rule, to hold no shared borrow, is just what makes unwinding safe |

The same guard catches panics. The panic hook aborts unless a guard will catch the panic, it is not in the log, the store or the
protocols, and their state is not borrowed ([`panics.rs`](../crates/server/src/node/panics.rs)). A PL/pgSQL handler cannot catch
what unwinds its own job, since the interpreter's state is not known to be whole.

## Counting memory

The allocator keeps a net count for the thread, and a budget is charged the difference while its statement runs. That is not
exact: a message is allocated by the statement and freed by the network. A tag on each block would be exact, but would make every
block bigger. So a big statement is charged the lesser of its count and the growth of the process.

It may hold no more than the node has left. A fixed share would need a setting and a count of running statements, and this rule
needs neither ([`budget.rs`](../crates/fiber/src/budget.rs)).

## What we had not expected

- **Within the budget is not enough.** A text of a gigabyte is copied in one piece, which held a node for 1.0 s, and freeing a plan
  of a gigabyte held it for 0.44 s. So one call's result has a limit, and planning has its own share of the budget.
- **Small allowances add up.** With 8 MiB each unchecked, the pieces of one query in 256 partitions could take 2 GiB. Now only
  256 KiB goes unchecked.
- **The plan cache was a way round it.** It weighed a plan by its text, and `TABLE v` can stand for any amount. It now weighs what
  the budget measured.
- **A fiber may yield while it unwinds**, to free its rows in slices. `thread::panicking` is then true for everybody, so each
  fiber keeps a flag of its own.

## The fuzzer

[It](../crates/server/tests/fuzz) derives statements from a grammar, to which every built-in type and function is added. At first 35% of them
succeeded, since one odd part spoils a statement. It now derives one part of a working statement afresh, and 60% do. With the two
known panics put back, it found both within 100,000 statements.

## What unwinding costs

The same code took 164,000 instructions for a cross-shard payment when built to abort, and 181,000 when built to unwind (callgrind, one node
with its sockets, one run each). The first version of the budget, unwinding included, used about 3% more processor time for Kestrel than the
code before it. Both were builds without a profile; a guided build has not been measured.

## The free lists in front of mimalloc

They had no measurement, so we tried to delete them. Without them a cross-shard payment on one node took 173,500 instructions instead of
168,300 (callgrind, with the sockets). Two clusters of three nodes ran Kestrel side by side at 15,000 a second on a busy machine, and the one
without them used more processor time in 9 rounds of 10, by about 1%. They stay.
