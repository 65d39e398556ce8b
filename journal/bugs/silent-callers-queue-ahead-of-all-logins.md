# Silent callers from one address held up all logins

## How it showed
4,000 connections from one address sent nothing. On a node of 256 MiB a login from another address then took 20 s, where it had taken 3 ms. A request to cancel comes the same way.

## Cause
It came with [the limit on strangers](strangers-fill-a-node.md). Each gets 3 s before it is closed, and meanwhile the node accepted nobody, so the kernel's queue put the whole flood first.

## Fix
The node goes on accepting, and keeps up to 8,192 bare sockets waiting (`ports::Lobby`). Their addresses take turns. Beyond that it drops the newest of the address that has most.

## Test
`silent_callers_from_one_address_do_not_queue_ahead_of_all_others`, in `budget`. It fails without the fix.

## Cost
Those who wait take descriptors. During a flood a login still waits up to 3 s, and behind all of it if it comes from the same address, as through a proxy.
