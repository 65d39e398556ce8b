# One node that could not fetch stopped a whole standby

Found by a tester of upgrades, rolling-4.

## How it showed
One node of three answered its peers, but could not read the store. The others stopped once an eighth of their memory was unapplied. `promote`, even without that node, lacked commits that had been archived 75 s before.

## Cause
Nodes apply records only as far as all have fetched, and gave up only on one that was silent.

## Fix
A node whose fetching fails, and which is what the others wait for, counts as silent once it is a minute behind or they are short of room. Nor does it lead them. In an outage of the store all stop together, so none is left behind.

A tester of this fix found that such a node still kept all from crossing a gap (marks-1 and -3), and that one which was only very slow still stopped them (marks-4). A node now reports if it cannot open the archive, has no room for
a second copy or could not restart. The others then cross without it, and a promotion leaves it out. And one that is a minute old counts as stuck even without an error.

## Test
`a_node_that_cannot_read_the_archive_does_not_keep_the_others_at_a_gap`, `a_node_that_fetches_too_slowly_does_not_stop_the_others` and
`a_node_that_cannot_fetch_does_not_stop_the_others`.

## Cost
Until that node has caught up, a promotion leaves it out, and its replicas are rebuilt.
