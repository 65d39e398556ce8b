# A hang-up behind a big `COPY` or pipeline was not seen

## How it showed

Found by a tester of drivers, drivers-4 of 0.6. A `COPY` of 1.4 MB waited for a lock, and its client hung up. The session stayed, and committed when the lock was freed.

## Cause

A connection learned of a hang-up only by reading to the end, and it reads 256 kB ahead at most.

## Fix

While it leaves bytes unread, it sends a ParameterStatus that changes nothing, once a second. A closed socket answers with a reset, so the next such write fails.
`EPOLLRDHUP` would not do: the client's FIN waits behind its own data once the window is full, though its kernel still delivers the whole request later.

## Test

`requests::a_hang_up_is_seen_behind_a_big_request`.

## Cost

Such a hang-up takes up to three seconds to act, where others take one. The protocol allows that message at any time.
