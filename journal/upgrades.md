# Upgrades without downtime

**The problem.** A node refused any peer or log whose format number was not its own, so each release meant a backup and a restore.
Those numbers were also raised by hand, and nothing noticed when one was forgotten.

## Where the cluster version lives

It must hold that no node ever decodes bytes that are too new for it, and that no disk says "version 1" above a record of version 2.

| Option | Against |
|---|---|
| A row of the catalog | Replication lies below the catalog, and needs the version before any partition serves. |
| An entry of the directory, spread by gossip | A packet in the new format can overtake the gossip. A node would log it, go back, and then misread its own disk. Closing that takes two rounds over all members, as in CockroachDB. |
| Agreed for each link, in the hello | Records, catalogs and plans are passed on unread, so the link that they came by does not say who can read them. |
| **At the head of every packet and log write** | Two bytes each, and one comparison for each message. |

We chose the last. It is a Lamport clock: a node adopts a higher version before it reads what follows, so the version always travels at
least as fast as anything that depends on it, also through relays and logs. It needs no message, round or checkpoint of its own.

Finalizing is therefore one node raising a number, and needs no agreement to be safe. If a node goes back in that same instant, it refuses the first new
packet and is failed over like any other. The checks in `cluster finalize` only spare the operator that.

A node that is refused keeps running and saying why, as one of another cluster does. Exiting would let one hello stop it.

## Keeping formats from changing by accident

| Option | Against |
|---|---|
| A format that skips unknown fields, such as Protocol Buffers | Tags on every field of every payment. And a field that an old node ignores is a wrong answer instead of an error. |
| Golden bytes for each type | There are 270 types, and nobody would add the 271st. |
| Tracing the types through serde | It needs a list of roots, most of which are private, and of every enum. |
| **Reading the declarations from the source** | It sees names, so a rename is a false alarm. It does not see into macros or hand-written encoders, which get samples. |

Parsing whole files failed at once: `syn` refused a pattern that the compiler takes. The test now parses item by item, and needs only the types.

## The previous release

The test builds it from its commit in the tests' own build directory, so only our crates are compiled: 76 s on eight busy cores. The rolls take 35 s.
Cargo tells builds apart by relative path, version and profile, so the old crates are built without debug information, or they could overwrite the new.

No earlier commit can share a cluster with this one. So release 0.1.0 is simply the commit before the version was first raised. Version 2 gates
one small thing: `pg_locks` asks each node for just the sessions that have locks. With that gate taken out, the test fails.

**What surprised us.** The two bytes alone failed a simulated scenario of packet loss, which had been passing on one seed. Six seeds of
sixteen missed its limit; [the cause](fewer-timers.md) was in the failure detector.

**Not built.** SQL that is new in a release is not gated by itself. A view that calls a new built-in function fails on the old nodes.
