# Locking only what a statement needs

**The problem.** A scan locks its whole table, so a condition that misses its index stops the payments. Ranges of a local index, due jobs and a page after a cursor already used theirs. These did not:

| Condition | Now |
|---|---|
| An open range of a global index, in a write | The index is used. A read still scans, since it may want most rows and would fetch each to its coordinator |
| `min`, `max` | A `LIMIT 1` at each end, below the same aggregate |
| `LIKE 'x%'` | A range. The pattern is usually a parameter, so both ways are planned, as for a partial index |
| `(a, b) > (x, y)` | The range starts at `(x, y)`, and not at `x` |
| `@>`, `&&` | An inverted index |

## GIN

| Option | Why not |
|---|---|
| Global, by term | An insert would commit on a partition for each term, and `"kind": "payout"` would be one hot partition |
| Intersect all the terms, as PostgreSQL does | That locks the common ones too, so different jobs would still deadlock |
| **Local, and read and lock the rarest term** | Chosen. Any one term covers every row that could match |

In a small table most partitions have no entry for any term, common or not. So ties go to the term that the shard has been asked for least often.
An index from 0.3 has no entries, and stays among the unused ones.

## A local index that covers most of its table

Each partition counts the entries in the range. On a snapshot it scans its rows if they are over a sixth of them, and otherwise reads each row straight from the pinned tree. Under locks a scan would hold up rows that the index would leave alone,
so it is chosen only if the range has every row and no upper end.

## Not built

- **Predicate locks.** `INSERT … SELECT … WHERE created_at < …` without an index on that column still locks the table. A writer locks a key before it has the row's values, and a last agent may change them after the prepare, so there is no one place to test a predicate.
- A branch with over 130,000 locks still takes whole spaces.

## Attack on the access paths

Random patterns, extremes, row comparisons and containments gave PostgreSQL's answers, over 17 types with their extreme values, in reads, writes and blocks that had written.
Each of 102 inserts and updates that would have been a phantom waited, with local and global indexes.
