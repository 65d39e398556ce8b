# A machine that dropped only big packets held up payments for 4 s

## How it showed

With a wrong MTU on one machine, payments on the others waited 4.0 s, once.

## Cause

The first large packet blocks its connection, so the machine is failed over. But a silent link is replaced by a fresh one, which carries pings again. The machine then seemed well,
got roles, and blocked the next link. Three such faults made 115 failovers. The wait of 4 s itself was not seen again.

## Fix

The hello that opens a connection is padded to 4 kB. So no new link opens on such a path, and the machine stays cut off like any other.

## Test

`no_link_opens_on_a_path_that_carries_only_small_packets`.

## Cost

8 kB for each new connection. The previous release ignores the padding.
