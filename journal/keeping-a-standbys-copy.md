# A standby keeps a copy until all nodes have the next

## The problem

A standby crosses a gap by loading a new copy. One node led that: it told all to load, timed the stragglers, and told all to switch. Each node deleted its old copy as it switched.
Every rule for whom to wait for had a case that it got wrong:

- [A crossing without a slow node](bugs/a-crossing-leaves-no-copy-to-promote.md) left neither copy whole after one more loss.
- To take a node back, all loaded again. [One whose loads failed late](bugs/a-failing-node-restarts-the-others.md) had them do so for ever.
- [A promotion](bugs/a-promotion-waits-for-a-dead-node.md) could not tell a node that restarts from one that has died.

## The rule

A node keeps each copy until it has seen every node in step on a later one. `promote` takes the latest copy that is whole on the nodes that answer.
A switch then gives nothing up, so it needs no agreement, and no timing.

*In step* means an instant in common, and not just the same copy. A node that has only loaded may lack every instant that the others can still be promoted to.

## Options

None was timed. They differ in what can go wrong.

| Question | Option | Against |
|---|---|---|
| Must nodes load the same instant? | No: number the records anew at promotion | It would end copies altogether. But it changes the log's format, and a standby of 0.5 has its numbers already |
| | The first instant after the gap, which all find alike | It may be days old, and pruning moves it |
| | **The latest that a peer has, or else the earliest that one is loading** | Two that begin at once may waste a second of loading |
| Which unfinished load wins? | The latest | A node that fails and begins again would cancel the others' loads each time |
| | **The earliest** | |
| When does a node switch? | Once enough have loaded | That is the agreement that the rule is to remove |
| | **At once** | A promotion may have to restart it on the kept copy, which costs a replay |
| How does a node know that it was taken back? | A file, or a time | One more thing to get wrong in a crash |
| | **It keeps a later copy than the one in use** | Only a promotion or a reload ends that, as with a hold |
| A disk that is short | Keep the old copy all the same | The node stops following, and loses new commits to keep old ones |
| | **Delete it, if the present copy is whole** | It is then one loss from having nothing |

A copy's id is a hash of its instant and its members. So nodes that cannot reach each other still load the same copy of an archive that has ended.

A node that is left out for not answering must be in a minority, or two operators on the two sides of a cut could each promote one.

## Beside release 0.5

A first node of 0.5 still gives its orders, and later ones obey them. A first node of 0.6 gives none.
It could tell the old nodes to load, but they delete their copy as soon as any peer has switched, which could leave neither copy whole.

## Tests

`crates/server/tests/archive/copies.rs`. Its random histories have gaps, kills, and faults of each node's way to the store. `STANDBY_SEED` gives others.
