# A checkpoint that was cut short left a gap in the archive

Found by a campaign of the simulator, seeds 801051000100, 802051000128 and 807051000086 at 7959322a.

## How it showed
Three of about 5,000 archived seeds ended with a gap of two to five records, after several power cuts in a row.

## Cause
A replay takes a replica's base from the first checkpoint that it meets, and the rows and the backlog from the first that is whole. A run of that backlog may begin before the base and end after it.
Such a run was left out altogether, though the tail has only its later records. This was inferred from the first seed's trace.

## Fix
The run is cut at the base (`History::inherit_backlog`). With only that changed, the three seeds pass.

## Test
`of_a_backlog_that_passes_the_base_the_earlier_records_are_kept`, in `replication/src/log/history.rs`, which was seen to fail.

## Cost
One more copy of each inherited run.
