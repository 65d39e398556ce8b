# An update of a whole table waited long among blocks that overlap

## How it showed

Eight clients each kept a row of one table for 0.1 to 0.4 s, again and again. An `UPDATE` of the whole table then took 12 to 27 s. In 0.2 it took 1.3 to 2 s.
So did `INSERT … SELECT`, `REFRESH`, `CREATE INDEX` and `ADD CHECK`. `ADD COLUMN`, `DROP INDEX` and `TRUNCATE` took 15 s or more in 0.2 as well.

## Cause

Since [a waiting scan no longer stops its table](promises-4-a-waiting-scan-stops-the-whole-table.md), it gives its locks back if the rest do not come soon, and tries again for longer, as a change of schema does.
But a wait for a lock also yields to newcomers and doubles its own span, and needs about five blocks' time to get through.
Each try had three such waits, all begun afresh: for the lock in its own partition, and for the stragglers there and elsewhere.
And its limited wait in the other partitions yielded too, so only a try of seconds could succeed. A partitioned table went through all that for each of its tables.

## Fix

Only the tries grow. The wait in its own partition has the try's limit, like the others. From the second try on it waits at barriers, which do not yield.
The second try is as long as the first, and each later one three times the last. Between tries it waits only for the holders that it finds.
A statement that is sure to read several tables to their ends locks them together.

Until `cluster finalize` there are no barriers, and a scan's second try lasts 2 s.

These statements now take 2 to 3.5 s there, and hold up a block for 0.4 s at most, where 0.2 did for up to 2 s. Before `cluster finalize` the update took 3 to 4 s, and `CREATE INDEX` 8 s.
Behind an idle block, payments on other rows still wait only for one try, which was under 0.1 s.

## Test

`a_statement_that_needs_a_whole_table_waits_for_only_a_few_blocks_in_turn`, in `engine`. It failed without the fix.

## Cost

The statement needs about eight blocks' time. Where 0.2 happened to get each partition at once, and kept it, that is five to ten times as long.
It is 12 s or more beside blocks of 1 to 2 s, where 0.2 had not ended after 15 s. A `lock_timeout` of a few blocks' time still ends a change of schema, as it did in 0.2.

One more round trip to every partition for a statement that locks several whole tables. With a join, a subquery or an order, it still takes them in turn.

## Tried

Doubling from the first try on held up other rows for too long when a second block was idle: `a_change_that_waits_for_long_transactions_lets_others_by` failed.

## What was left

Both of these have [since been fixed](overlapping-blocks-starve-a-split.md), but for payments that are blocks.

A scan in 0.2 kept each partition that it got, so it waited less and held up other rows from the start. No length of try avoids both: one that is shorter than the blocks fails, and one that is as long holds up newcomers.

- Beside four blocks of 0.1 to 0.4 s, `UPDATE … WHERE id < 5` takes 1.2 to 1.9 s, and took 0.2 to 0.3 s in 0.2. A list of keys, or a short range with both bounds, is as quick as it was.
- Blocks that each idle for 2 s began a second apart. The table has the longest wait of a payment on another row, in seconds, with the statement behind the first block.

| Blocks | 1 | 3 | 6 | 12 |
|---|---|---|---|---|
| `UPDATE`, 0.2 | 1.7 | 1.7 | 1.7 | 1.7 |
| `ADD COLUMN`, 0.2 | 0.01 | 0.11 | 0.23 | 0.93 |
| Either, with tries that double | 0.06 | 0.06 | 0.22 | 0.90 |
| Either, now | 0.06 | 0.06 | 0.23 | 1.5 |
