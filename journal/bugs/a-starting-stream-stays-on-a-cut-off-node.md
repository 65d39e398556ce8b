# A consumer whose stream was starting stayed on a node that was cut off

## How it showed

CI found it. `cut_off::a_cut_off_node_sends_its_clients_away_but_lets_the_superuser_look` once waited in vain for its stream to end.
A slot shows as active before its stream has started, so the test had paused the other nodes in between.

## Cause

Only the running stream watched for the cut. Its start, and the saving of its position at its end, waited for the cluster.
The start then got `40001`, and the connection stayed open.

## Fix

All three watch for the cut, and one place turns any error of a stream on such a node into `57P01` (`postgres/src/replication/mod.rs`). That costs nothing.

## Test

`cut_off::a_consumer_is_sent_away_as_its_stream_starts` pauses the others first. Without the fix it gets `40001`.
