# A slow batch stops its partition's expiry, and a failing table stops everyone's

Found by testers of clients and of access: drivers-9, and access-6 of 0.6.

## How it showed
With a trigger of 30 ms, no row ever expired. While one tenant held the row that its trigger updates, another database's rows stayed for over 150 s.

## Cause
A timeout ended the partition's sweep, and the next began with the same batch. A round waited for every table, and nothing limited the sum of a table's tries.

## Fix
A timeout cuts the partition's batches to a quarter, and a lone row is passed over. A batch that takes under a quarter of the limit doubles them again.
After 25 s, a round puts off each table whose deletes have taken 5 s. The next round takes those last, beginning with the partitions that have waited longest.

| Other option | Why not |
|---|---|
| Size batches by their time, to well under a second | A statement trigger or a slow disk costs the same for one row, so batches would shrink to nothing |
| A loop for each table | Each would need lanes of its own, and a cap on those could again be filled by stuck tables |
| Limit only failed tries | A trigger that is slow and succeeds holds up the round as well |

## Tests
`a_batch_that_takes_too_long_is_cut_down`, `a_row_that_takes_too_long_is_passed_over` and `a_table_whose_deletes_keep_failing_holds_up_no_other`.

## Cost
Beside other tables, a backlog that takes over 25 s begins each round at the gentle pace again. A batch may still hold its locks for 5 s.
