# Only one limit of control groups was read

## How it showed

By reading. Under version 1, under `MemoryHigh=`, or with a limit on the slice or the pod, the default memory limit was 80% of the machine. The kernel would have killed or throttled the node first.

## Cause and fix

Only the node's own `memory.max` was read, at a fixed path. It now finds its hierarchy among the mounts, and takes the lowest limit of its group and all its ancestors (`process/control_groups.rs`).
`procfs-core` parses the kernel's two lists.

## Test

That file's tests, on made-up hierarchies. The old code could not be pointed at one, so they were not seen to fail. No node has been run in a real limited group.

## Cost

The limit is still read only at the start.
