# A storm of logins stalled payments

## How it showed

On a quiet machine, 10,000 clients logged in to one node of four at once, beside Kestrel. The cross-shard p99 may double then. It rose twentyfold.

## Cause

- The first shard blocked for 30 to 50 ms, three times. Linux doubles a table of descriptors as it fills, and in a process with threads each doubling waits for an RCU grace period.
- A login and its end take a shard up to 300 µs, and it began one every 400.
- The handshakes' thread was given 2,000 a second and did 1,200. On a crowded host, 467 logins of 9,000 were closed while they waited for it.
- When the clients hung up together, a shard took up to 1,024 of them before its next turn.

## Fix

The table is grown before any thread starts. While over 256 clients wait and the node commits, a shard begins a login every 3 ms, for up to 10 s. They also wait for the handshakes' thread. A turn takes 64 sockets' events.

A slower pace for all was rejected: it would cap applications that connect for each transaction, and delay a dead node's pools. A thread for `accept` was not built, since that is 2% of the cost.

| Cross-shard p99 of each half second, ms; one run each | Before the storm | Its worst, and its median | All logins took |
|---|---|---|---|
| TLS and SCRAM at 100,000 tx/s, as it was | 4.0 | 85, 9.7 | 8.2 s |
| Now | 4.1 | 10.1, 6.0 | 9.6 |
| No TLS at 150,000, as it was | 4.4 | 56, 44 | 1.4 |
| Now, with 8,900 | 4.2 | 9.4, 4.9 | 4.7 |

The changes were timed only together. In the later runs the storm's client was also kept to two CPUs, which is part of the gain. In the two middle rows, 257 logins were refused for `--max-connections`.
Four half seconds with TLS, at least three of which had steal, and one without TLS were still over twice the p99.

## Test

`no_client_makes_a_shard_wait_for_the_table_of_descriptors_to_grow` was seen to fail without the fix. A unit test has the pace's rule. The other two changes have no test.

## Cost

256 kB of the kernel's memory for each node, and a storm takes longer to get in. A node of fewer than four cores does not finish 10,000 logins in 10 s, and takes the rest at the old pace.
