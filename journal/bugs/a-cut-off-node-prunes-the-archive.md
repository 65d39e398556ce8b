# A node that is cut off prunes the archive by an old setting

Found by a tester of the operator's tools, operator-1, in 0.6.

## How it showed

`--keep` was raised from 20 s to a week while the leader of partition 0 was cut off from its peers. The archive went on losing all but its last 20 s.

## Cause

That node never learns that it has been deposed, nor of a later catalog. It read the others' fresh manifests, so its horizon kept moving.

## Fix

After it has read the manifests, and before it deletes, it fetches a confirmed catalog. It prunes only if that has the same setting.

## Tests and cost

`a_node_that_is_cut_off_deletes_nothing`. One empty transaction before each pruning. Nothing is pruned while the cluster cannot serve.
