# A crossing ended nodes whose certificates' files were spoiled

Found by a tester of the operator's tools, rolling-8.

## How it showed
`node.pem` was renewed without `node.key`, so a standby's nodes kept their old ones. At the next gap all three exited.

## Cause
A node restarts itself on a new log, and then reads those files.

## Fix
It loads them first, and refuses to load or install a log if that fails. That also holds for a restore, a reload, and a node that is to join empty.

## Test
`a_standby_crosses_no_gap_while_its_certificates_would_not_load`.

## Cost
None.
