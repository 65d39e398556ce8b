# Open: a node ended without a word

Found by CI, at 91bc6d83.

## How it shows
In one of four runs of `make check-every-fault`, with four cores a node, a node ended 1.7 s after another's cut was healed in `wake-alone`. No fault was aimed at it, and it logged nothing.
The cluster was therefore not whole again. Every promise about the clients' record held.

## Cause
Not traced. A signal from another check on the same host has not been ruled out.

## Fix
None has been tried, so there is no cost.

## Test
Only that check, which mostly passes.
