# Nobody queues behind housekeeping

**The problem.** A move, a split and a change of a table each need an instant with no open block, and bar newcomers to get one. Among blocks of 3 s that always overlap, short blocks on other rows waited 2.9 s beside an `ALTER TABLE`, and 3.1 s beside a drain. In one run the drain had not ended in 25 s.
A short block cannot be told from a long one as it arrives. So the bar can be short only if the long ones are carried along or aborted.

## Moves carry blocks

| Option | Why not |
|---|---|
| The gateway sends a lost branch's work again, and compares the answers | Its locks would be gone meanwhile, so `FOR UPDATE` would not hold |
| Send the branches to the next primary in a message | It may come after that has begun to grant locks |
| Guess which blocks will be long, by their connection or first statement, and bar only those | One wrong guess spoils the try, so the long bar must stay as a last resort |
| **Log them as the old primary's last records** | Chosen. `participant/carry.rs` has the argument |

The danger is a logged branch that is older than the real one. Holding it until its deletion is durable makes that impossible, at the cost of one more sync after the move.
Later steps can now be returned to their sender, as first steps always could. A returned *duplicate* of a first step could then have opened a new branch under a block that had lost its old one. So a step that has been answered is never sent again.

**The closures were not deleted.** A running statement has a task, which cannot be logged. To interrupt it as [a reader's](running-readers.md) would start a long write again at every move. Big branches, changes of the schema and clusters that are not finalized need the closures too.

## A change of the schema evicts

Its tries no longer grow. It waits out two rounds of holders, barring nobody, since two long transactions may overlap by chance. Then it bars newcomers for 0.12 s, and has those that came after it and are still there abort, or give way.
That has a price. Blocks of 0.1 to 0.4 s used to hold others up for half a second and all commit, and now some get `40001`.

## What was not built

- **Splits do not carry blocks,** so one open transaction still holds up its partition's split and all later ones. A branch would have to be divided by hash within the split's commit. Its gateway, its savepoints and a coordinator that has taken it over would each have to learn of the child.
  A held block would also wait for the split where no deadlock probe can see it. That needs a model first.
- **A bulk write's tries still grow,** and so do those of a change that rewrites or checks its rows under locks. With tries of 0.25 s that abort nobody, an `UPDATE` of a whole table would never end where blocks of 0.3 s overlap. On PostgreSQL it ends, and holds up the writers of its rows meanwhile.

## Checks

The race `CarriedBlocks`, and the mutants `carried-*`. The checker's holders stay open through its moves, and `--expect-events branch_carried` shows that some were carried.
