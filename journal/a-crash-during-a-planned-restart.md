# A crash during a planned restart, on three machines

## The problem

A tester of recovery found this, as recovery-5 of 0.6. One of three machines is away for a planned restart, and another crashes. Three pages said that the return of either is enough.
Partitions waited for both, so a crash during a long reboot is an outage until the reboot ends. With a fourth machine either is enough, since that one becomes the arbiter.

Call the absent node A, the crashed one B and the survivor C. Each epoch has its replicas on B and C, and names A's old start as its arbiter.

## If A returns first

No fix is possible. C and a newly started A get the same input in two runs.

| B is | What has happened | The right answer |
|---|---|---|
| Down | Nothing since the crash | Serve |
| Stopped after it ran apart from C | B went on with A by the very rule that C now wants. A then got an old disk | Wait, since B has commits that C lacks |

The second has one bad disk, so it must lose nothing. Allowing only one of the two replicas to go on with A would be safe, but would serve only half of the partitions, and most transactions need several.

## If B returns first

[This was built](patches/a-restart-gives-up-its-arbiter.patch). Once A has gone, a primary that has no other machine drops its arbiter, so a recovery needs only B and C. Twelve partitions, in the test world of `versions`:

| After A has left | As released | With the patch |
|---|---|---|
| B crashes and returns, while A is away | 0 serve | 12 serve |
| B crashes, then C does, and all three return | 12 serve | 0 serve, until an operator vouches for a disk |

The two cannot both hold. When C sees B end, it seals its disk: it will commit nothing more without a third machine, so any snapshot of it from then on is current or known to be old.
That is what spares the operator. To go on with B alone, C must stay unsealed, and its disk may then be an old snapshot.

## The choice

The patch was left out. "Starting them is enough" is a promise, and the wait that it costs ends by itself when the reboot does. The pages now say that three machines wait for both.
`nodes_that_crash_in_turn_during_a_planned_restart_need_no_operator` fails with the patch.
