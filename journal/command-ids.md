# What a statement sees

**The problem.** `UPDATE w SET note = fee(id)` lost the debit that `fee` had made, and left unique
indexes pointing at the wrong rows. `WITH d AS (DELETE FROM q ...) INSERT INTO arch SELECT * FROM qv`
archived nothing. Both were found by running the statements beside PostgreSQL. The executor read the
transaction's latest rows, and hid a statement's own writes by postponing them whenever the binder
noticed that a table was named twice. It could not notice through a view, a function or a cascade.

**Options.**

1. Postpone more often. A volatile function must see the writes that a subquery beside it must not,
   so no order of reads and writes gives PostgreSQL's answers.
2. Keep the old rows at the coordinator, and patch scans with them. Joins and aggregates could then
   not run on the partitions, nor functions be sent whole, in any statement that might need it.
3. Tag each buffered write with a command id, as PostgreSQL tags tuples. A partition already keeps a
   transaction's writes in order, each linked to the one that it replaced.

**Chosen: 3.** The id travels in each job's header, so plans are split up as before. A statement that
reads and then writes one table takes no id: it costs one byte in the header and a test of one bit for
each read. Reference tables are not in that buffer; the coordinator keeps the old catalog, and puts its
rows into a piece in the rare case that they have changed.

**How often functions run** is the same question from the other side. Operators push rows, so every
row was worked out before the first was used. Rewriting them to pull would have cost every scan a
call for each row. Instead a plan is suspended just before it calls a function, if it has rows that
nobody has taken (`execute/lazy.rs`). Without calls it is still one loop.

**Wrong guesses.** We expected a write in `WITH` to run first. PostgreSQL runs it when it is read, and
otherwise last, in reverse order; so `WITH d AS (DELETE ... id = 4) INSERT ... (4)` is a duplicate key.
We expected a `FOR` loop to fetch one row at a time; in a function it fetches 10, then 50. Comparing a
reference table's bytes with the old catalog's missed an update that changed nothing, which the
generator found.

**Evidence.** The generator's statements of this kind (`crates/oracle/src/generator/effects.rs`) found
a difference in each of 20 seeds on the old code.
