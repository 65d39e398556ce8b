# The manual's way to reset a lost password could not work

Found by a tester of the operator's tools, rolling-7.

## How it showed
It says to restart one node with `--insecure`. Beside `--certs` that flag was refused, and without them the node could not reach its peers. 0.4 has it too.

## Cause
The two flags were declared to conflict.

## Fix
They go together. The superuser then needs no password over loopback, and clients on other machines still need TLS and a password.

## Test
`a_node_with_certificates_can_be_started_so_as_to_reset_a_lost_password`.

## Cost
None.
