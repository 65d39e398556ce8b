# Any role sees the sizes of partitions

**Found by** a tester of access, as a lead.

**How it showed.** A role without rights could watch hidden tables grow in `shardline_partition_sizes`.

**Cause.** The view checked no right.

**Fix.** Its bytes are NULL without `pg_monitor`.

**Test.** `the_sizes_of_partitions_are_only_for_monitors`, in `server/tests/access/leaks.rs`.

**Cost.** None.
