# `cluster restart` ran the old program

Found by a tester as a user, user-3 of 0.6.

## How it showed
The operator moved the binary to `shardline.old` and copied a new one to its path. The command succeeded, and the node ran `shardline.old`.

## Cause
The node asked the kernel for its own file, which follows a rename and resolves links.

## Fix
It goes by the path that it was started by, or looks its name up in `PATH`. The command prints each restarted node's release.

## Test
`a_node_restarts_by_the_path_that_started_it_though_its_file_has_moved`.

## Cost
None.
