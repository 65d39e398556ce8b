# A detached node aborts in a process namespace

A restored node starts itself again, so `--detach` asked for its session's id before it made a new session. Where the session's leader is outside the process namespace, as in the fault rig, that id is 0, on which `rustix` asserts.

The node now just calls `setsid`, and takes `EPERM` to mean that it has detached already. The rig's plan `everything` failed so with a debug build, as it started a cluster to restore into. The fix costs nothing.
