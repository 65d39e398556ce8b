# Blocks that shared a row's `updated_at` deadlocked, or committed in no serial order

Found by testers of commits and of hot rows, and by a review: commit-6, commit-7, hot-2 and review-7 of 0.6.

| Find | How it showed | Cause |
|---|---|---|
| commit-7 | After a crash, an earlier block's value overwrote a later one's | The row's turn was a lock taken after the votes. Partitions that were only read had by then confirmed, and logged nothing |
| commit-6 | Nine blocks in ten got `40P01`, without end | The gateway took an insert for harmless, though its trigger read the row |
| review-7 | A third did, near a `CHECK`'s bound | A refused amendment could not give back a lock that a foreign key had first taken |
| hot-2 | Three commits in four did, with three busy accounts | The partitions took their turns in no fixed order |

## Fix
[Amendments](../amendments.md#taken-out-in-07) were taken out. Such blocks queue for the row, as in 0.5 and in PostgreSQL.

## Tests
`sql/tests/engine/timestamps.rs` has the three deadlocks. commit-7 has no test of its own, since no lock is now taken after the votes.
`transaction/src/tests/logged.rs` applies an amendment that was logged before a failover.

## Cost
Such blocks hold the row for about 15 steps of the bill a commit, and not 0.15.
