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

## A last reading

Somebody else, who had written none of it, read the commits that the review above had not covered. **Nothing was compiled or run.**
They were a1290363, 0da1bec7, e23abd67, 5b231d50, cb4d8b0a, 8a3b0d53, 5b47b4a2, 1172debe, 301d285f, 6f97843e and b0de5a0b. No loss, wrong answer, repeated effect or endless wait was found.

A block's first statement starts again by the path that a deadlock or a stale catalog already took. That undoes its notifications and advisory locks, and it waits with no lock. A cancel or a timeout takes it out of the queue.
A sequence's numbers are drawn again, as the manual says. `COPY`, notices and pipelines were not traced beyond that shared path, and no test sends them or a cursor through the queue.

These were found, and left:

- **A long scan of cold rows can be given up too soon** (cb4d8b0a). Once a file has been away, the next wait no longer starts its 10 s afresh, even if the file came back at once.
  So a try that then runs for over 10 s, and meets a move of another partition, fails at once as unavailable. Before, it waited for that move. The error is safe to retry, and cold rows are off by default.
- **A lifted lockout can keep a failure** (5b47b4a2). A wrong password is sent to every shard in the background, and `CountPassword` does not look at when the lock was lifted, as a recall does.
  One that arrives just after the lift counts again. With a limit of one try, that locks the role again. It lets nobody in.
- 6f97843e and b0de5a0b added no test.

| Test that was changed | Verdict |
|---|---|
| The rig's `everything` splits at 512 kB | Stricter: it adds splits, and no limit changed. It mends neither of the unclean runs above. The rig still only prints the count, so a run with no split passes |
| A size limit or a lockout in a mixed cluster need not get `0A000` | Sound, since 0.5 cannot be made to refuse them. It now demands that nothing binds before finalizing, `0A000` once all nodes are new, and that both bind afterwards |
| The same three statements in `row_security_hides_rows_beside_the_previous_release_and_gets_no_policy` | **Not changed, and it makes the same false assumption.** It should fail whenever a node of 0.5 leads the system partition |
| A backup refuses a `shardline.…` setting that 0.5 stored | As strict as the changelog: the refusal names the setting, and all works after a reset. It records a step that users must take, and not the hoped-for restore |
| The permission to expire is checked in `outage-6` | Sound, since a copy of the files is a new cluster and must pause. **But it checks only `allowed`.** No kept cluster that is still itself shows that `never_allowed` and `no_longer_allowed` stay paused |
| The crowd of blocks waits until 300 have queued | As strict. That only sets the scene, and fails if it is not reached. A later arrival would fail the test, which demands an unchanged count, 64 served and 200 refused |
