# A cluster from two versions back is refused

**How it showed.** 0.3 on a directory of cluster version 1 stopped with "release 0.3.0 is too new".

**Cause.** The rule for running side by side was also applied to opening a log.

**Fix.** A stopped cluster is raised to the oldest version that the release runs at. [The design](../opening-older-clusters.md) has the options.

**Test.** `a_stopped_cluster_of_any_version_is_raised_to_the_oldest_that_a_release_runs_at` fails without the raise.

**Cost.** One comparison for each frame, turn and write, which was not measured. Such a cluster serves nothing until all its active members have started or been forgotten.
