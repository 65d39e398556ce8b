# A node that was cut off said that a database did not exist

## How it showed

The superuser's login got 3D000 for a database that was made after the cut.

## Cause

A login that needs no password falls back on the node's own catalog.

## Fix

A login is refused a database only by a catalog that the cluster has confirmed. If none can be had within a second, the answer is 57P03.

## Test

`faults::a_node_that_is_cut_off_does_not_deny_a_database` in `protocol`, seen to fail without the fix.

## Cost

One more round trip for a login that is refused.
