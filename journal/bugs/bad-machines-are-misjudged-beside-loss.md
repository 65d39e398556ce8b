# Bad machines were misjudged beside other loss

Found by a reader of the journal, listed-59.

## How it showed
1. Where all machines lost 8% of their packets, one with a slow disk was kept.
2. Where all lost 3%, one that lost 15% of what it received was kept.
3. So it was among 16 quiet machines that lost nothing.
4. If two of three lost what they received, the sound third was failed over.

## Cause
1. A node that was itself degraded by loss judged nobody's disk.
2. A node complained of a path only if its other paths were clean.
3. A complaint counted only on a path that the lossy node itself watched, and peers that it had only just probed counted against the complaint.
4. The third saw loss on all its paths, and blamed itself. The two had only one complaint each, and so were healthy.

## Fix
All are in `net/health.rs`.

1. A node whose own disk and CPU are sound compares a degraded peer's disk with its own, whatever the network does.
2. It also complains of a path that loses three times as much as half of its paths, once over 20 segments have been resent. If that peer then calls itself degraded, it acts.
3. A node watches whoever complains. Only those that it has watched for 4 s count against them.
4. A node that has any complaint is not healthy, and so deposes only a peer that it has measured to be worse.

## Test
Four tests in `replication/tests/versions/slow_links.rs` that were ignored as known issues, and were seen to fail. They are given their counts of segments; real loss was not tried with them.

## Cost
The two ends of one lossy link no longer fail a third machine over for lack of CPU. No message changed.
