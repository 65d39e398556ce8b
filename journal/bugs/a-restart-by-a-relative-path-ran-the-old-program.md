# A restart by a relative path ran the old program

## How it showed

Found by a tester of failures, failures-8 of 0.7. A node was started as `./shardline`, and its folder was moved aside and replaced. `cluster restart` ran the old file.

## Cause

The path was resolved at the restart, in a working directory that had moved.

## Fix

It is made absolute when the node starts, and is handed on so to the next program.

## Test

`a_node_that_was_started_by_a_relative_path_restarts_from_the_folder_that_has_replaced_its_own`.

## Cost

None.
