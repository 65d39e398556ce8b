# A replay on PostgreSQL, and real drivers, in CI

## The problem

0.6's worst bugs were on contended rows, and in what drivers were told. No check of ours found them: the simulator has no SQL, the comparison with PostgreSQL has one client, and the checker has a driver of its own.
Testers found them with loads that took minutes, needed network namespaces, and raised alarms that had to be read. A check in CI must be brief, and must never fail on a correct server, however starved.

## The replay

**The order of commits comes from the change feed.** A last `nextval` in each writer would need no publication, but it makes every addition take turns, so no share would run. The price is that no run is without a publication: odd seeds publish every table, and even ones only the marker's.

**Serial ids are compared only by their order within one account.** Their values cannot be repeated, and the order is what ledgers rely on.

**Clients start on a common beat of 50 ms.** That gives hundreds of groups in a record of 2,500 to 5,000 commits, which replays in 2 to 15 s on a busy machine.

**The first load passed on 0.6.** It had 40 functions of one to four random steps, and a new mix every 200 transactions. A quarter of its transactions failed on an empty account.
Now each step also has a function of its own, the mix changes twice as often, and credits with ledger entries refill the accounts.

| Build | Result |
|---|---|
| 0.6 | Failed 42 of 42 runs, 41 of them with commit-1's panic. The other reported a dead node, whose log was not kept |
| 0.6, with no voucher ever deleted | Failed 3 of 3 seeds: ledger ids out of their order of commit (listed-3) |
| This release | Passed each run, also with all its processes on two busy cores at the lowest priority |

A move carried 1 to 3 blocks under the ordinary mix, and carries 1 to 16 now that blocks are more and slower while it lasts.

It does not cut links, lose disks, split partitions or change the schema. The checker and the fault rig do those, with fixed SQL. It has not been shown to find 0.6's bugs that need a crash at one instant, such as commit-5 and commit-7.

## The drivers

On the commit before the fix of [drivers-3](bugs/psycopg-raises-57P01-for-a-commit.md), psycopg and HikariCP were told `57P01` for ten stored payments in one run. With the fix, 15 of 15 runs passed, in 23 to 35 s at a load average of 150 on 32 cores.

"An error means no row" is not always true of a call that ends with a request of the driver's own. A termination can come between the two, as in PostgreSQL, and a restart closes a session that has been idle for a second.
So those two calls are not terminated, and their `57P01` is excused if the call took a second. The other twelve have no excuse.

Overload is left out, since the test shares its machine with other suites.
