# Impatient clients lower an overloaded cluster's rate

Found on [separate machines](../metastable-overload.md#on-48-machines), listed-31. It is open.

## How it shows
The scale simulator shows a milder form, once its clients' timeout is near their wait. 33 nodes are offered 130,000 payments a second by 600 clients each, and lose a zone.

## What was tried
Each row is one run of 4 s with one seed. All figures are thousands a second.

| Timeout, s | Change | Commits | In the last second | Deadlock probes | Waiters wounded |
|--:|---|--:|--:|--:|--:|
| 1.5 | None | 99 | 94 | 165 | 4.2 |
| 0.4 | None | 65 | 64 | 508 | 18.5 |
| 0.4 | No waiter is wounded | 65 | 50 | 757 | 0 |
| 0.4 | A first probe goes only one step | 65 | 61 | 490 | 18.8 |
| 0.4 | A gateway runs 200 at once, however long they take | 68 | 65 | 11 | 0.1 |
| 0.4 | The same with 400 | 67 | 66 | 78 | 2.4 |
| 0.4 | The same with 700 | 58 | 47 | 218 | 7.7 |
| 0.4 | 400, and it refuses those that have waited 0.1 s | 54 | 45 | 70 | 2.1 |
| 0.4 | A statement is canceled as its client hangs up, and not 1 s later | 73 | 72 | 165 | 0.8 |

None came near the patient clients' rate, so none was kept. The two cures that had been proposed did least: with a fiftieth of the probes the rate is the same, and early refusals lower it.
The last row gains most, but a client may send its last statement and hang up, and must then have it run.

## Cause
Not established. The likeliest is the work for tries whose clients have left, whose locks the resent ones then wait for. The simulator's gateways had no admission queues in these runs, and its links drop nothing.
[Later trials](../overload-trials.md) found three other causes, and the rate also fell with nothing canceled.

## Test
`tests/known-issues/cases/overload/impatient-clients-lower-a-large-clusters-rate.py` runs the first two rows, and is expected to fail.

## Cost
None.
