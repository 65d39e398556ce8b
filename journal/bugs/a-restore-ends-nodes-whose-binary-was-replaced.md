# A restore ends nodes whose binary was replaced, and a standby is silent about its certificate

## How it showed

A tester of outside dependencies, outside-12 and outside-11.

## Cause

A node ran its program again by its path. The warning and the metric began only with the shards.

## Fix

It runs `/proc/self/exe`, and takes its name back. A standby warns hourly, and has the metric.

## Tests and cost

`nodes_whose_program_has_been_deleted_start_again_after_a_restore`. No cost.
