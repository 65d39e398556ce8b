# `shardline certs` overwrote a company's certificate and key

## How it showed

Found by a tester who ran a wallet service, user-6 of 0.6. Run to replace a token, it wrote a pair that `ca.pem` did not vouch for, and ended with 0.

## Cause

It signed with whatever `ca.key` was there.

## Fix

It signs only with the key of an authority of its own in `ca.pem`. Otherwise it makes the missing tokens, and leaves the rest. `--new-authority` keeps a `ca.key` that may be a company's.

## Test

`certificates::a_certificate_is_replaced_only_by_one_that_the_nodes_would_trust`.

## Cost

None.
