# LSNs go back in a big transaction from before finalizing

Found by a reader of the known bugs, listed-28.

## How it shows
At cluster version 3, the 4,095th change of a transaction has a lower LSN than the one before. Every change arrives, and in order.
A consumer that keeps each row's highest LSN may keep the older of two values that one such transaction wrote.

## Cause
0.3 gives a commit one microsecond, which has room for 4,094 rows. Wider commits are a format of version 4.

## It can no longer occur
It was not fixed: [no node runs at version 3](../cluster-version-5.md) any more. A transaction that was committed at that version keeps its LSNs.
None of these was built.

| Option | Against |
|---|---|
| Refuse such a transaction | A participant on 0.3 does not say how many changes it has, and a coordinator on 0.3 would not refuse. Bulk updates that work on 0.3 would fail during the upgrade |
| Number the rows otherwise as they are read | A change would have other LSNs through 0.3 and 0.4. Debezium resumes within a transaction by the LSN that it has stored, and would skip rows |
| Give wide commits before finalizing | The same, through a node of 0.3 or after going back |

It ends at `cluster finalize`. So, once no node runs 0.3, does the lack of order in a sequence's numbers, which that release never promised.

## Test
`an_older_cluster_is_not_joined_but_is_opened_after_a_kill`. The bug's own case passed on clusters from 0.3 and 0.4, and was deleted.

## Cost
A cluster of 0.3 must stop for the upgrade.
