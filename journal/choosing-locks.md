# Choosing locks from plain SQL

**The problem.** Users declare nothing, so the planner must see by itself which updates commute. It must never
be wrong, and people write the same addition in many ways.

**Escrow only says yes.** The planner (`plan/escrow.rs`) reduces an update to sums and limits. At run time
(`execute/escrow.rs`) these become bounds on each counter. Whatever is out of the ordinary falls back to an
exclusive lock and the ordinary code: a NULL, a fraction finer than the column, a guard that fails, a bound
that other transactions' pending additions might cross. So no error and no "0 rows" is ever produced by the
escrow code, and there is one thing to test. `tests/engine/escrow.rs` gives twin tables 8,000 random updates,
with escrow ruled out on one of them, and compares every result.

The first version knew only `SET c = c + x WHERE key = y`. It has since learnt `c + a - b`, `coalesce(c, 0) + x`,
`key IN (…)`, `ON CONFLICT DO UPDATE`, and `WHERE unique_column = y`, which is planned as a lookup of the key
and then an update by key. `EXPLAIN` says which lock a statement gets. These still take an exclusive one:

- an update that also sets another column, such as `updated_at = now()`, since the last writer wins there;
- an update of a range of rows, or one with a join;
- an upsert of several rows, or into a table with an index that lies apart from its rows.

**A function's locks are chosen together** (`plan/locking.rs`).

- `tap` adds to one column of a wallet and then updates the same wallet and reads it. Taking an escrow lock first
  bought nothing and risked a deadlock on the upgrade. A row that will need an exclusive lock now gets it at once,
  and so does a row that is read and then written.
- An order reads its warehouse's tax while payments add to the same row's takings. A shared lock would stop them
  all. If the node has seen escrow updates of other columns, such a read takes an escrow lock and pins what it reads.
  A foreign key's check does the same, or every ledger entry would lock the hot account that it names.

Those two were reasoned from the workloads and are tested for who waits (`tests/engine/locks.rs`). Their effect on
throughput was not measured by itself.

**A row that cannot commute** is locked last, at the home, after the others have prepared. That was at first done
only on a transaction's first try, lest a retry hold its other locks longer. But then each retry held the crowded
row across the network and caused more retries: on real processes, 21,269 conflicts for 1,936 commits. Measured
with 64 clients on four nodes in one thread, 1.3 ms apart, in commits for each round trip:

| | First try only | Every try |
|---|---|---|
| A gapless counter whose number goes to the client | 0.71 | **17.13** |
| The same, with the number stored on another shard | 0.57 | 0.55 |
| Two rows out of 4, in either order | 0.23 | 0.17 |
| Two rows out of 16, in either order | 1.05 | 0.96 |

We took the loss in the last two rows for the gain in the first.
