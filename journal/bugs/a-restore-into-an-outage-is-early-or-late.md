# A restore into an outage of the archive is early or late

## How it showed

One node's clock is an hour fast, and is mended while the archive cannot be reached. `--as-of` the middle of that outage gave 0 payments, where clients had seen 582 to 1,390.
If the clock was fast again by the end, it gave 2,568 for 598 to 1,421, and printed the time that was asked. That would restore the very `DELETE` that was to be undone.

## Cause

A node read its time of day beside the hybrid clock only as it made a segment, and it makes none while the last is stuck. Between two readings the clock was taken to keep the lesser of its two leads.
But after a fast clock it stands still, so it can be anywhere between them.

## The fix

| Option | Against |
|---|---|
| Print the earlier time, [as before](a-restore-names-a-later-time-than-it-has.md) | The instant still cannot be had, and the late case is not seen |
| Keep a dragged clock running at the pace of time | It would never come back to the time of day, and would keep outdating tickets |
| Log the readings as records | Ten more writes a second on an idle node |
| **Read ten times a second, apart from the rounds** | Readings die with their process |

No lead is now assumed between readings, so an estimate is never late. If it may be over a second early, as when no node was running, the time is refused and the nearest two are named.
Each reading also raises the node's idle shards to the last one. Otherwise a commit on such a shard could have a clock from long before.

A time used to need half of the nodes within 2 s of it, so three clocks that were 3 s apart refused every time. It now needs only to be the median.

## Restarts within the outage

Readings died with their process. So a clock that went wrong and came right within one outage was not seen if every node had also restarted: a restore gave 0 payments for 1,391 to 2,545.

| Option | Against |
|---|---|
| Refuse every time that has no readings | So would every power cut be, with right clocks |
| Refuse those with records nearby | A power cut has some too, on both sides. And a rolling restart in an outage would cost all of it |
| **Once a round is 2 s late, append the readings to a file on the node's own disk** | A small sync each second of an outage |

The next process stores that file as a volume without records, before its own first segment.

## Splits

While the network is split, clocks that stand still count apart, and no one reading is the same time on both sides. The smaller side was outvoted, as if its times of day were wrong.

| Option | Against |
|---|---|
| Refuse if any node disagrees | One wrong clock, or one node that is cut off, would refuse everything |
| Refuse if two disagree alike | So does a zone with a bad time server. And a side of one fast node and one right one does not |
| **Refuse if two are out of step by their monotonic time as well** | Each reading says how far its time of day has been set, in about a byte. A restore bisects every node's volume, not seven |

A node's monotonic time is compared with the cluster's time of day at five places in its volume. A side of fewer than two nodes commits nothing.
The same field shows a clock that jumped over a time, which is then no witness of it, and decides between two voters.

## What is left

A side with one leader, and readings that went with the disks, were [fixed later](a-restore-misdates-commits-without-samples.md).

## Tests and cost

`an_instant_in_an_outage_is_not_early_after_a_fast_clock` and the next two in `crates/server/tests/archive/faults.rs` gave the figures above.
Splits are tested only on made-up readings, in `crates/archive/src/timeline/tests.rs`. Each shard is asked ten times a second, and a segment has about 170 more bytes.
