# Which surprises end a node

**The problem.** A panic in the `transaction` crate ends its node, since the state may be half changed. Three bugs of 0.6 showed how far that goes.
[One function](bugs/a-group-loses-a-row-that-it-has-added-to.md) ended each primary in turn, [one log](bugs/logged-locks-that-conflict-keep-a-partition-down.md) ended whoever took it up,
and [a dropped job](bugs/a-dropped-job-stays-in-a-locks-queue.md) ended three nodes at once. So the list of `expect`, `assert` and `unreachable` in `transaction` and `locks` was gone through, by what each rests on.

| It rests on | Now |
|---|---|
| Something seen in the same turn, or bytes that the node itself wrote | Still fatal. These are most of them |
| Two logged branches agreeing | Not fatal, since the log would repeat it. Locks are put back though they conflict. An addition whose row has gone does nothing, and a missing loan is passed over. Each logs a message |
| A copy of the rows keeping a row | The run diverges |
| The SQL engine keeping to its contract: a write has its lock, and a job defers only with leave | The panic is put down to the caller by `#[track_caller]`, and nothing has been changed. So it fails one statement |
| A job reaching the lines after an `await` | Guards undo a wait. The simulator's seeds from 3,750,000,000 drop one waking job in 29, and the first of them fails without the guard |

One assertion on logged state stays fatal: that nothing commits below the feed's resolved timestamp. To go on would lose a change for a subscriber.

## Not built: sparing the second node

A request is refused once two primaries of a partition have died with it. To refuse after one would fail every request in flight at any crash, since nobody outside can tell what ended the node.
To retry those with plain locks would make a queue at each hot row just after a failover. Neither would have helped with the first bug, since any new call ended the next node too.

## Groups and ticketed cuts

A tester asked whether a cut's stamp could fall among the stamps of one group. By reading, it cannot. The group is stamped in one turn, and only in generations from its clock up to the last that it knows to be open.
Whatever opens a generation first moves the clock past the oracle's earlier stamps, and its later ones are above them all. No test aims at this.
