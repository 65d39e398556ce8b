# After one burst, clients that resend get no more answers

Found by a tester of overload, overload-3, in 0.4.

**How it showed.** 1,500 clients each asked for a count of 150,000 rows, and resent it after 1.5 s. Four were answered in the last 40 s of 45.
With patient clients, another's one-row insert waited 12.8 s.

**Cause.** A slot of the gateway's admission expires within 0.2 s, so that stuck transactions keep nobody out. So it admitted all of them and refused none.
They shared the CPU by slices, and all finished after their clients had left.

**Fix.** `snapshot/admission.rs`. A shard coordinates three reports at once, and ever more slowly admits others while none finishes.
A queue that stands is served from both ends in turn, and beyond 256 those that have waited a second get `40001`.

Two simpler rules were rejected by reasoning. Oldest first serves only clients that are about to leave, unless all who have waited a second are refused,
which would fail a burst of patient reports that succeeds today. Newest first starves the oldest.

**Tests.** `budget::together::reports_on_snapshots` failed before the fix, on memory. The queue's rules have tests in `admission.rs`.
The tester's case answers 1,244 of 1,500 in 45 s in a debug build, and the other client's inserts take up to 0.1 s.

**Cost.** Queries of every partition are bound by latency sooner: a shard runs about three for each round trip.

## Other costly statements

Those that hold locks cannot wait in a queue, and nothing tells beforehand which are costly. 900 clients that resent a count of `generate_series` got 89 answers in 20 s, and none after the first 5.

Once over 16 long jobs share a shard, one of them has every other slice (`runtime/scheduler.rs`). It is chosen by lot from the attempt's id, so that all shards favour the same. So half of the thread goes to work that ends in time.
All 900 were then answered in under 15 s, in a debug build. `of_a_crowd_of_long_jobs_some_end_early` was seen to fail. The cost is that the others' slices come half as often.

## What is left

The excess is not refused. Of 8,160 tries by 900 clients that never stopped, on one core of a crowded host, 9 were answered.
The reports' rule would not help, since 256 of these take far longer than their clients wait, and a limit low enough would fail a burst of patient ones. So none was built.
0.6 refuses the excess of one-shot transactions: of 9,625 tries 9,517 got `40001`, 44 an answer and 64 neither. In a block, 5,442 of 5,460 got neither, so the case now sends blocks.
[A block's first statement](../admission.md#a-blocks-first-statement) has since come to take turns too. So [have later ones](stress-5-costs-that-fell-between-the-rules.md).
Work that belongs to no transaction, such as planning at the gateway, only has its turn in the round; the lead about `cluster add` was not tried.
Overload by payments on many machines (listed-31) has [its own file](impatient-clients-lower-the-rate.md).
