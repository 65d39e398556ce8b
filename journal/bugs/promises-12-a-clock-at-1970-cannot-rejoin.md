# With `--certs`, a node whose clock read 1970 could not rejoin

## How it showed

Its log said "certificate not valid yet".

## Cause

Certificates are valid from 1975, and peers judged them by the wall clock.

## Fix

Peers take any time before 2026 for the start of 2026. That also serves the certificates that exist already.

## Test

`nodes_whose_clocks_read_1970_accept_each_other`.

## Cost

None.
