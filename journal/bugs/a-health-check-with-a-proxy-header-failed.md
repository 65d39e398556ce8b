# A health check with a PROXY header failed

## How it showed

Found by a tester of what 0.6 relies on, outside-7. A ready node answered 400 to a balancer that sends the header in its checks too.

## Cause

Only the SQL port read a header.

## Fix

The HTTP port skips one from a named address, and does not demand it. A `LOCAL` header's family is ignored, as the format says.

## Test

`logins::proxies::a_named_proxys_health_check_may_have_a_header`.

## Cost

None.
