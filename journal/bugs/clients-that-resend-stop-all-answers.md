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

## What is left

Reports in a transaction that has written hold locks, so they do not queue. Nor do costly statements that read one partition, or none.
Overload by payments on many machines (listed-31) was not tried.
