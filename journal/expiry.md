# Rows that expire

**Problem.** Every row is in memory, so a ledger that only grows ends the cluster.

| Option | Against |
|---|---|
| Hide expired rows from reads, and drop them at checkpoints | Answers would depend on a clock, and indexes, foreign keys and triggers would each need a special case |
| A hidden index on the expression | A second write in every payment, and the expression would have to be immutable |
| One job for the cluster that runs `DELETE … WHERE … LIMIT` | It locks ranges, which stops inserts, and it needs a leader |
| **Each node sweeps its own primaries** | It reads every row, expired or not |

Finding and deleting are separate transactions. So the second is a function of a list of keys, and a batch that a constraint refuses
can be halved until the row at fault is alone. Savepoints inside one transaction would not have caught deferred constraints.

`pg_class.reloptions` would be the natural place to show the expression, but then PostgreSQL could not restore a dump.
It travels as [the distribution does](the-catalog.md).

**Measured**, with four nodes of a debug build on a busy shared host.

- `kestrel-expiring` and plain `kestrel` ran side by side at 8,000 tx/s for 170 s, with a node killed every 30 s. Both had right books.
  The median was 10.2 ms with expiry and 9.5 ms without. A node's rows stayed at 22 MB, against 72 MB and rising.
- At first p99 was seconds, and expiry was suspected. The run without it had the same stall in the same seconds (1,335 and 1,327 ms),
  so it was the host. What expiry adds to p99 on a quiet machine is not measured.
- 50,000 rows a second for five minutes, 25 to a statement, each kept for 10 s: from the 80th second on a node's memory stayed
  between 92 and 96 MB. Sampled every 20 s, the oldest row was never more than 28 s overdue.

## Keeping up

Flat out, sweeps deleted a third of what was written. Their rests go by a transaction's latency, which on a busy node is mostly queueing. An old sweep that is behind its writers now hurries (`expiry/pace.rs`).
And `created_at + interval '30 days'` was evaluated in 29 fixed offsets, twice for each row, though they all agree.

With debug builds side by side on a crowded host, indexes and foreign keys, the two changes together took the deletes from 5,400 a second of 20,200 written to 9,600 of 17,800. That is not enough.
The rest was the rule that one long job goes on in each turn, however long the turn is. With up to eight after a busy turn, an optimised build deleted 18,200 a second of 20,600 in its second minute, at a lag of 39 to 49 s.
That is one run on that host, and its rows were still growing slowly.
