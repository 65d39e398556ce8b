# A commit that spanned `cluster finalize` had more events than numbers

## How it showed

At `51c15125`, in seed 407420000138, a commit with over 28 events got a span, which has room for 28. Their positions in the feed would have run into another commit's.

## Cause

Before version 4 a participant says only that it has published. From then on, that same answer means at most four events. The coordinator got the vote before the cluster was finalized, and stamped the commit afterwards.

## Fix

An attempt that has sent any work before version 4 gets its stamp from the oracle, as it would have then (`coordinator/commit.rs`). That costs such commits one trip.

## Test

`events_that_were_voted_on_before_the_cluster_was_finalized_have_room`, in `transaction/src/tests/feed.rs`. It was seen to fail.
