# A large reference table flooded the nodes

## How it showed
With a reference table of 66 MB, a restarted cluster passed its memory limits and did not come up. With 33 MB, one-row updates took a node from 322 to 1,544 MB, and payments waited 3.4 s. One restart sent 455 to 909 MB for a table of 40 (the second half of durability-8).

## Cause
A node that was two versions behind was sent the whole catalog, built in one turn. It asked again every 40 ms, and each ask was answered in full. The system partition's backup also read its whole stored copy for each version that it lacked.

## Fix
`catalog/transfer.rs`. A node names the versions that it has, and the source sends the deltas from one of them, forwards or back, out of a bounded history. Anything over 64 kB is only offered. The receiver pulls it in pieces of 512 kB, from one source at a time, and asks again after waits that double. Those who wait for it do not time out while it is coming. A big stored catalog is read a piece in each turn, and the recent versions that a node keeps are bounded in bytes.

## Test
`a_large_reference_table_is_sent_once_to_a_node_that_lacks_it`, in `budget`; without the fix partition 0 stayed unavailable. `any_version_can_be_made_out_of_any_other_in_pieces` checks the deltas, and the simulator must reach `catalog_downloaded`. In the original cases the nodes now peak at 221 and 207 MB, and the restart sends 42 MB.

## Cost
A new message, `Transfer`, since cluster version 3. Until a cluster is finalized, a node too far behind for the deltas is still sent the whole in one message. A fetch of over 64 kB takes two more round trips, and one for each piece. The history takes up to 1 MiB, or a quarter of the catalog.
