# A test cluster takes the archive, and a restore gives its rows

Found by a tester of the known issues, listed-10 of 0.6.

## How it showed

Snapshots of whole disks ran with access to the store while the real cluster was stopped. The real one was shut out, and a restore gave the test's row with no warning.

## Cause

The first to write keeps the archive, and the other left no trace there.

## Fix

The one that is shut out writes `rivals/CLOCK`. Restores and standbys then go no further than that clock, until an operator deletes the object. The other goes on archiving, so nothing is lost if it is the real one.

That alone would let any test cluster stop the real standby. So nothing is written if the archive has contrary records from a process that was running before the parting, which is the usual case of a snapshot of a running cluster.

A real cluster that never reaches the store again still leaves no trace.

## Tests and cost

`a_clone_stores_nothing_in_its_originals_archive` and `a_clone_of_a_running_cluster_casts_no_doubt_on_its_archive`. Each reading of the manifests has one more listing, beside another. Release 0.6 ignores the object.
