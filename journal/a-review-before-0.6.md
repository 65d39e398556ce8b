# A review of the last changes before 0.6

The changes to the core since 26b67543 were read by somebody who had not written them, and tried beside other features. No loss and no wrong answer was found. Two waits had no end.

## A removal waited for partitions that did not use the node

`cluster remove` had [sat at one partition for 90 s](promise-verdicts.md). The doubling was a false lead. The node that logged it had its clock 90 s ahead, so it began when a node was added, 3.5 s before the order.

The system partition moved only when no other move was due, so that a new placement driver would not undo half-made moves. That counted mere balancing, which a long transaction or a changing load can keep from ending.
A test holds up the moves of the partitions that do not use the leaving node. Exactly one partition stayed, the system's.
Now, if a node is leaving the system partition, that waits only for the moves that also free a leaving node. Dropping the rule altogether was rejected, since it would change every addition too.

The trial kept no status, so it is not proved that this was its stall. The symptom is the same, and no way was found for a split's child to stay behind.

## A scan could wait for as long as a holder of files was down

A transaction is given up after 10 s of tries for a file that is away. Those 10 s began again whenever the next try missed another partition's file, as they do for one move after another.
A node holds files of many partitions, so a scan meets them in any order. A test whose tries fail in two partitions by turns had not ended after 20 s. A missed file no longer counts as a partition that came back.

## Why `everything` split nothing

It was the plan. Its tables grew from 4.1 MB to 7.4 MB in 170 s, in 8 partitions that were to split at 1 MB each. In one run on a crowded host they doubled only during the last acts. It now splits at 512 kB, and one run then counted 23 splits.

Both runs kept every promise about what was saved and read, the feed's among them. Neither was clean, at a load of 120 to 300:

- With seed 7 and the old size, seven statements were refused for overload just after a cut was healed.
- With seed 8 and the new size, payments waited up to 7.5 s as an empty disk returned, against 2.0 s with no fault.
- In both, a storm left three of six clocks wrong, and a restore was refused. The spans in doubt were 133 s and 151 s, at the archive's end, and the cluster had served in them. That is not traced.

## What held

| Change | What was tried, once each |
|---|---|
| A join that gives up its index | 168 queries gave PostgreSQL 15's answers, on 3 nodes. 87 of them went over to the scan. They had NULLs, outer, semi and anti joins, `HAVING`, subqueries, windows, unions and a policy, and partial, expression and partitioned indexes |
| The same in a mixed cluster | 18 of those, with one node of 0.6 and two of 0.5 |
| The feed's asking ahead | In that cluster, a slow consumer at a node of each release, while the third was killed and restarted. Each got 100,000 rows once, and its 20 commits in order |
| The same, with a consumer that reads nothing | With 200 MB waiting, its node's memory did not grow. A node was added and another drained meanwhile |
| The reused buffer of the log | Read only. Each write is sealed in place before its range is handed out, and the buffer is emptied after each group |
| Rows withheld in a restart | Read only. Each new reason ends by a timer, and whoever needs the rows asks again |
| Accepted losses of files, and splits of cold rows | Read only |

Two things were seen by reading, and left. A join sizes a table by its rows in memory, so it scans a table with cold rows too soon.
And a new primary aborts a carried block if it has not yet heard of the block's gateway, which may have just joined.

## The checks that changed

| Check | Verdict |
|---|---|
| The simulator accepts `FileAway` after 10 s | Sound. It comes after the checks of what was saved, and `Unreadable` still fails. So does any abort while service is promised. It does not check that a holder was away |
| A former replica's file is `Away` | As strict. The holder is away in that test, and the rows must still be read once it returns |
| `check_kept` after an accepted loss | Sound. It leaves out only the starts from before the loss, and a later base counts again |
| Two races aimed again, and the dead gateway | Stricter. The last must reach its path, which three fixed seeds did not have to |
| The tests of the spare thread | They went with it. Long scans' answers are still compared, under locks and on a snapshot |
| The case of costly statements | It shows what the known issue still claims. The form without a block now runs only with `CONTROL=1` |
