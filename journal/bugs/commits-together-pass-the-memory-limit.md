# Commits that come together take every node past its memory limit

Found by a tester of overload, overload-2, in 0.4.

**How it showed.** Six loaders that committed 40 MB each at the same time took three nodes from 260 MiB to about 760, under a limit of 512.

**Cause.** Open transactions could hold four fifths of the free memory, with nothing kept back for their commits.

A first guess was that only the overlap mattered, so that big commits could take turns. But one transaction of 240 MB also took the nodes from about 200 MiB to 568,
and they stayed there. A node grows by four to six times what is written in its primaries: it logs those rows twice, and is the backup of as many again.

**Fix.** `sql/src/commit_room.rs`, after every job. The rows that a node's open transactions have written may be a tenth of its free memory, or a 32nd of its limit.
Small branches count too. Only big writers are refused, and a coordinator knows one that is spread thinly by what it has sent.
A sixth was tried first, and let 250 small loads reach 270 MiB of 256. An eighth let them reach 258 once, on a starved host.

At first this also refused an update of 150 MB in one partition of a node with 1,200 MiB, which had worked. Such a branch is committed in slices, so what it has beyond 8 MiB counts by a quarter.

**Tests.** `budget::together::commits_of_a_few_big_loads` and `commits_of_many_small_loads` failed before the fix.

**Cost.** The largest transaction is smaller. Those that it now refuses were near to passing the limit, or passed it.

## What is left

A primary goes by its own node's room, and hears only whether its backup's is full. So a big commit can take a backup that has much less room past its limit.
