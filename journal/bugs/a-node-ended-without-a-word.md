# Open: a node ended without a word

Found by CI, at 91bc6d83.

## How it shows
In one of four runs of `make check-every-fault`, with four cores a node, a node ended 1.7 s after another's cut was healed in `wake-alone`. No fault was aimed at it, and it logged nothing.
The cluster was therefore not whole again. Every promise about the clients' record held.

## Cause
Probably [another check's signal](the-checker-kills-by-a-stale-id.md). A node writes its log directly, so only a signal ends it in silence, and the kernel had logged no fault.
`check-archive` removes a node, and ends at about that point of this check. But the run's files are gone, so its process ids cannot be compared.

## Fix
That bug of the checker is fixed. Nothing in the server was changed.

## Test
None shows it. With four cores a node and process ids of its own, over 80 rounds of `wake-alone` ended no node.
