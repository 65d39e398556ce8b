# An archive did not say which cluster version its rows have

Found by the author of the archive's fixes, as cluster version 5 began.

## How it showed
After `cluster finalize`, release 0.4 restored the archive, and its standby followed it. Every restored or promoted cluster said that it was at version 4, so 0.4 could have joined it and misread its rows.

## Cause
The archive came with version 4, and so named none. The logs that are made for a restore had that version written in.

## Fix
A volume has one version, in an annex to its manifest, which is sealed so that 0.4 cannot open it. The label's format is raised first. Or 0.4 would call those manifests damaged, and its manual says to delete such ones.
An instant has the latest version of the volumes that it may need, and each node writes its log at that. A standby raises its log's as it fetches, and is promoted at the lowest of its nodes', all of which have the instant.
A standby's nodes ask their leader for steps at a path that names their release's version, since one of 0.4 would read the segments without looking at the label.

To start every such cluster at the latest version was rejected. A restore to before the finalizing is the only way back, and a half-upgraded standby must be fit for promotion.

## Test
`a_restored_or_promoted_cluster_has_the_version_of_its_instant` and `a_standby_that_needs_its_old_nodes_is_promoted_as_of_before_the_finalizing`, in the suite `upgrade`.

## Cost
New formats of the label and the manifest. An instant that was not yet shipped at the finalizing counts as after it. In a half-upgraded standby, some nodes read the manifests themselves.
