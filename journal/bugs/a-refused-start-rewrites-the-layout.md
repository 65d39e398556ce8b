# A refused `cluster start` rewrote `cluster.json`

## How it showed
After a newer binary had refused a cluster with log format 2, that cluster's own binary could not read `cluster.json`. A start that failed for a mistyped flag, a wrong `--certs` or a port in use also kept those for later starts.

## Cause
The layout was saved before any node had tried it, and a field had been renamed.

## Fix
`cluster start`, `cluster restart` and `node` read the log's format before they write anything. If a node refuses for another reason, `cluster start` puts the file's old bytes back, and ends the nodes that it started with the new ones.
A start that changed nothing leaves the healthy nodes running, as before. So does one that only timed out.

Saving the file after the nodes had started was the other option. An interrupted start would then leave nodes on ports that no file names.

## Test
Both in `server/tests/kept/refusals.rs`.

## Cost
One more read of each manifest. Nodes that did start before another refused have opened their logs, as in any start that ends in a crash. A new cluster keeps its file once a node has made a log.
