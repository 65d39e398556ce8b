# Scripted races, and mutants without excuses

## The problem

Fourteen mutants survived the simulator and were excused, mostly because a unit test caught them. Two undid the fix for
[a payment that was saved in part](bugs/a-deposed-coordinator-aborts-a-committed-payment.md). Those unit tests reach into a node's state, and will not outlive a rebuilt commit path.

More seeds were no answer. `pause-participants` and `confirm-afresh` had each once fallen to a lucky seed, and then outlasted 20,000.
Random faults cut links for random times, and these bugs need three or four links to open in one order.

## Options

| Option | Verdict |
|---|---|
| Let the network delay messages by kind | Not tried. The simulator would have to decode every message, and follow each change of format. |
| Add blows to the existing themes | Not tried. It redraws every seed that a test names, and gives each order a small share of the seeds. |
| A range of seeds, each of which repeats one scripted race | Chosen. |

A race sends transactions, parks or drops the packets of single links, and freezes nodes or gives them one turn at a time. It finds its moment by a counted event, and its roles from the placements and the branches in doubt.
The usual checks of the history judge it. The runner gives a race's mutant only 300 seeds, of which 25 are that race's, so a race that loses its aim fails loudly.

## Results

Seeds that catch the mutant, of its race's 25 (`mutants/run races --count`):

| Mutant | First try | Now | What had been wrong |
|---|---:|---:|---|
| `refusal-confirmed` | 11 | 18 | Six rounds a seed; now twelve. |
| `pin-reconfirmed` | 2 | 22 | In a crowd the pin awaits other writers too, and so ends with the term. One payment at a time then gave **0**: the report read only the deposed partition, and could be ordered before the payment. It must read both legs. |
| `confirm-afresh` | 25 | 25 | |
| `pause-participants` | 11 | 13 | Four times the rounds hardly helped. |
| `last-stamp` | 20 | 20 | |
| `step-redefinition-prepared` | 7 | 22 | Too few rounds for the roles to fall well. |
| `redefinition-stamped`, `schema-stamped` (new) | 3, 5 | 8, 9 | The same. Only seeds with a feed can catch them. |
| `early-catalog-keeps-rows` | 25 | 25 | |
| `merged-tombstones` | 25 | 25 | |
| `move-spares-blocks` | 0 | 25 | With one partition a node, a new node got no primary. It shows as an error in a move, and not as a wrong answer. |
| `catch-up-own-branch` | 0 | 25 | The cut link swallowed the killed primary's reset, so the learner had caught up before the failover. |
| `rewind-own-branch` | 0 | 17 | Gateways sent the dropped writes again, which hid them; clients now give up (6). The balancer then copied the rows afresh; a failover now comes first. |
| `stale-log` | 25 | 13 | It now shares its race with the next two. |
| `onlookers-in-full`, `onlookers-stand-in` (new) | | 12, 7 | It was first taken to be redundant. It is not, and its race found [a real bug](bugs/no-witness-while-a-backup-is-copied.md). |

Forty concurrent writes to different rows kept the search for a serial order busy for 13 minutes, under a mutant. They now append to one row, which leaves a single order to try.

## The one excuse that is left

`drain` has a switchover wait until the log is durable, and on the learner. Without it:

- The proposal still inherits the proposer's whole log, and the proposer sequences and acknowledges nothing beyond it.
- A replica leads only if it covers what the epoch inherits. One that does not leaves the partition to a recovery, in which the longest log of the latest epoch wins.
- An inherited record is acknowledged only with the new epoch's first record, on both new replicas, and the old ones are kept until then.

So it saves that recovery, and no more. The model check with `--hasty` agrees within its bounds.

## One build for all mutants

Each mutant had a build of its own, about 30 s on a busy host, and most then fall within a second. The runner now copies each changed function's body into an `if` on an environment variable,
in its scratch copy only, and builds once. Three mutants cannot be switched so, and still get their own build.
The same binary with no mutant reruns the seed that failed, so a seed that fails anyway no longer passes for a catch.
