# Beginning cluster version 5

## The problem
The first 150 or so fixes of 0.4 kept to its formats. Several that were left could not: a dropped table's last rights need a row in the catalog, and a replica that is
short of memory, or far ahead of its archive, needs a message to say so. Guessing at those without a format had left a leak, a gap in the archive and a passed memory limit.

## The options

| Option | For | Against |
|---|---|---|
| Stay at version 4 | 0.3 can still be replaced node by node | Those bugs stay. So do four that need version 3: a commit without a vote, LSNs that go back, expiry that cannot be paused, and lock waits that are left out |
| Version 5, running at 3 to 5 | Both | The four stay, and every pair of three releases needs testing |
| **Version 5, running at 4 and 5** | It is the project's rule, and the four can no longer occur | A cluster of 0.3 stops for its upgrade, or goes through 0.4 |

## What changed
- The SQL layer's ways of working beside 0.3 were deleted, with the tests of those refusals, and the mutant `omitted-counts` with its rule.
- The gates below that layer stay. The simulator runs at versions 1 and 3 to write logs, which it then opens under faults.
- `make test-upgrade` builds 0.3 as well as 0.4. A subscription from 0.3 was the commonest way to lose rows to expiry, so half of the random histories still begin there.

## A wrong guess
Seed 500000000017 then left a node waiting for good, which looked like a raise that fails with several shards. An old node's last greeting had reached it after both were restarted.
A real node stopped then, with "cannot run beside it", which the simulator's did not. Both [now go on](bugs/a-last-greeting-stops-an-upgraded-node.md).
