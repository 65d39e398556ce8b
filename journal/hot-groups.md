# Groups at a last agent

**The problem.** The most ordinary ledger adds to an account, and then appends an entry with its running balance and a serial id. It made 800 commits a second, against 21,000 with a given id.
A [last agent](last-agent.md) had to know every key before it had the hot row. A draw, a clock or the row's own value in a key sent the transaction back to real locks, held across the network.
The bill showed the cause: such a commit held the row for 4.6 to 8.5 steps, and the fast path for 0.08. One function that posted 16 or 64 entries held it for 9 steps either way. So the hold had to be shared.

## What was built

The agent holds the row once for all who wait. It draws for all, runs each in turn on copies, locks their *late* keys in one round of prepares, and logs one decision. `last_agent/group/mod.rs` has the steps.

| Question | Options | Chosen, and why |
|---|---|---|
| Who owns the late locks? | An attempt for each member; one for the group | The group. Members can then share a late key, as the entries of an index on the hot row need: each deletes the one that the last inserted. It also takes fewer messages |
| Who holds the hot row? | The group; each member, in a shared mode | Each member, in a loan's mode. A member that waited outside the lock table would hide deadlocks, since it has prepared elsewhere |
| One queue for a partition, or for a row? | | For a row. Otherwise a member that sleeps would hold up unrelated rows |
| One log record, or one for each member? | | One. With several, a failover could keep a member and lose the decision on its late keys |
| Rehearse, lock, and then run for real? | | No. It costs a third run on the busiest thread, and would need the clock replayed |
| Stamps from the oracle? | | Never. One could fall on the other side of a cut from the rest of the group. A member with over 28 events is given back, and locks |

A group's numbers are drawn before its members run. That is sound only while no run sees something newer than the trip. So a row that a run locks at the agent *spoils* them, and a row elsewhere is locked before the trip of the next group.
An absent key would seem safe, but its row may have just been deleted by one who drew later. So each partition keeps the timestamps of its latest deletes, by hash.

**One difference from PostgreSQL remains,** the one for which [an earlier queue](hot-draws.md) was rejected: a member's id is drawn before the one ahead is visible. No promise forbids it, and escrow shows the same.

## Numbers

Steps for each commit, by `make count` with 128 clients. The figures for 0.5 are of the same functions, and it has none for the last.

| Case | 0.5 | With groups | Against `ledger` |
|---|--:|--:|--:|
| `ledger`: the client gives the id | 0.08 | 0.08 | 1 |
| `ledger-serial` | 6.7 | 0.12 | 1.5 |
| `ledger-wallet`: a wallet is debited first | 8.5 | 0.17 | 2.1 |
| `ledger-clock`: an indexed `clock_timestamp()` | 4.6 | 0.14 | 1.8 |
| `ledger-balance`: an index on the entry's balance | 4.9 | 0.14 | 1.8 |
| `ledger-index`: an index on the hot row itself | | 0.12 | 1.5 |

The first version met those, and was poor in other shapes. These are commits a round trip in `engine/hot_rows.rs`, where real locks give 0.1 to 0.5.

| Shape | First version | Then | What changed |
|---|--:|--:|---|
| The hot value is a unique key elsewhere | **0.00** | 28 | A member's first run had foreseen the very key that the group's head needed. The head was refused, and then the next, and so on. Now that member goes first |
| An existing row at the agent follows the draw | 0.83 | 8.0 | Every member spoilt the numbers. Now only the first to lock that row does |
| Two hot rows in either order, each with an entry | **0.06** | 0.29 | A first run stops at its draw, so it never met the second row. After a retry, first runs go on past that counter's draws for 10 s, with a number that is wasted |
| The same | 0.29 | 4.6 | Runs that had queued for the row by themselves each began a group of one or two. Now they leave that queue |
| A wallet, the hot row and a serial id | 11 | 14 | The same |
| The hot row, an entry, a wallet and another entry | 1.8 | 5.0 | The same. Each member takes two groups, since the first finds its wallet |

**A wrong guess.** We blamed the low rates of the last three on spoilt numbers, and made the trips after a spoiling larger. That gave 1.6 to 1.8. The counts then showed 60 groups for 370 commits, and a wait for the lock in nearly every run.

**Groups that commit one member are worse than locks.** Where a member's late key exists already, each group was cut short at its first or second member, and such shapes ran 2 to 4 times slower than before groups.
Now a group that commits fewer than three counts against its row, which soon goes back to locks. Members that are already in its queue keep their three tries; sending them back at once broke a test of late draws. Members also share the ranges that they read at the agent.
These are commits in 4 s, by 48 clients of a debug build on a crowded host, one run each.

| After the posting comes | Before | After |
|---|--:|--:|
| Nothing | 9,624 | 9,196 |
| An addition to one of a few other rows | 371 | 1,085 |
| A deferred foreign key that fails one in five | 244 | 677 |
| A savepoint that is rolled back | 571 | 1,634 |
| A read of a range at the agent | 1,024 | 4,760 |
| An upsert of one of seven rows | 1,098 | 1,614 |

**The target of 20,000 a second for `scripts/idioms`' `pay-returning` has not been shown.** The only runs were on a host with a load of 136.
With 512 clients it made 6,622 there, against 5,192 for `pay` and 149 in 0.5. With 64 it made 2,410, against 2,936 for `pay`.

## What it replaced, and what it did not

The replay of the first run's times is gone, with the recording of every `clock_timestamp()`. So is the retry with real locks at a draw, except before cluster version 6.
`Heat::divergences` stays, for those groups, and for another reason. A group locks only keys, so a hot value that chooses a range in another partition still makes speculation useless.

## Tests

Seeds from 3,500,000,000 post to ledgers under faults that are aimed at a group's steps, and the race `PostBehindGroup` puts a later draw behind a group's. The mutants are `group-*`.
The checker's `--beside ledger` now has serial ids, which must follow the versions.

## A stale reference row, found by a seed

At `6201f8de`, the simulator's seed 2709 had no serial order. A member of a group scanned a range at the agent, which put that lock in its shadow. It then read a reference row whose key was inside that range.
A shadow that holds a reference row's lock was trusted for the catalog's version. But only a prepared branch records that version under its locks; a group's shadow has the one from before the member waited.
Now only a prepared branch's shadow is trusted, and other members lock the row at the agent.

The simulator keeps accounts and reference rows in one space. In SQL each table has its own, so by reading the code no statement could reach this.
Seed 800000700054 failed in the same way. Both pass with the fix at `02caf798`. Later changes gave seed 2709 another history, so a directed test now guards the fix, with the mutant `group-reference-version`.

Every other use of a shadow was then read for the same fault: trust in something that only a vote records. None has it. A late key does join the locks of a prepared branch's shadow,
but it is a single key of a table's own space, so it covers no reference row.
