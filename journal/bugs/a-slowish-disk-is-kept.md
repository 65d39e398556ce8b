# A disk whose syncs took just under 100 ms was kept

It was a known issue of 0.6, known-71.

**How it showed.** One such disk held a cluster at a fifth of its rate.

**Cause.** A node's disk was judged by one fixed limit. That had to be high, since healthy disks have slow spells, and all may be slow together.

**Fix.** A node also compares its syncs with the waits that its peers give in their pongs. It is degraded if its own take over 40 ms for 3 s on end, while most peers are healthy and four times as quick.
That is the delay at which a network counts as slow. Stalls count for 100 ms at most in this average, so one or two still depose nobody.

**Test.** `versions/slow_disks.rs`: disks of 50 and 95 ms lose their replicas within 6 s, and once. A spell of 2 s, a disk of 50 ms among those of 30, and four slow disks cause no failover.

**Cost.** A disk that is that slow for 3 s now costs a copy of its rows. One that takes under 40 ms is still kept, and each commit that needs it waits for it.
