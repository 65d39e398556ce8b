# Nodes restart themselves into a file that they cannot load

Found by a tester of the operator's tools, operator-3, in 0.6.

## How it showed

With a typo in the rules for logins, which SIGHUP had refused, a gap ended every node of a standby. `cluster restart` ended a node in the same way, or for a missing key file.

## Cause

The check before a restart left out the rules, and took a key file that lacked the key in use. `cluster restart` did not make the check at all.

## Fix

The check loads the rules by the code that a start uses, and looks for the key. `cluster restart` makes it before any node hands over, and again just before the restart.

## Tests and cost

`a_node_does_not_restart_itself_into_files_that_it_cannot_load`. The running program makes the check, so a file that only another release refuses still passes.
