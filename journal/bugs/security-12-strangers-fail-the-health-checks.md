# A stranger made a healthy node fail its health checks

## How it showed

With `--certs`, 800 silent connections made `/healthz` and `/readyz` time out.

## Cause

The port stopped accepting at 256 handshakes, and each could take 10 s. Finished handshakes, and plain connections, had no limit of their
own.

## Fix

It always accepts. At 512 connections of any kind it closes the oldest one of the address that has the most.

## Test

`silent_callers_do_not_keep_the_health_checks_out`, in `access`. It failed without the fix.

## Cost

One more copy of each HTTP answer, on the HTTP thread. An idle plain connection is now closed after 75 s too. Not measured.
