# The promises on separate machines

This is the last on separate machines, of release 0.2. [Later ones](promise-checks.md) were made on one machine, with `make test-promises`.

Six servers, a seventh that joins, and a client: virtual machines 2 ms apart, with `--no-direct-io`. Kestrel ran beside each load, at 2,000 or 3,000
a second. **No answer was wrong** in any run, no payment of Kestrel's failed, and its invariants held.

| Run | Commit | Work beside the main load | Faults | Acknowledged in the main load |
|---|---|---|---|---|
| Usual | 011d0dc2 to f2375507 | Beacons, savepoints, sequences, copies, cancels, constraints, transfers | A kill, a pause, cuts, a join, packet loss, power cuts of one and of all. Each restart upgraded its node, and the upgrade was then finalized. | 124,416 |
| Disks | 0d4deb97 | The feed, the ledger, pages, triggers, expiry, backfills, advisory locks; partitions split, counters may, and two nodes start on the previous release | Clocks that jump by up to a day, a cut link, old, slow, full and empty disks, a join and a removal, two faults at once, a power cut of all | 156,018 |
| Schema | c7f9e73b | The ledger, idle transactions, reports, and about five changes a second of functions, rights and tables | As in the usual run | 88,834 |

The disks run was also right on three earlier commits, where it waited up to 3.4 s. One change to the code came after it, f46d1e29, and has been checked only on one machine.

**The promised second did not always hold.** These are the longest waits on the other nodes, in seconds. The *main load* is short transactions that
conflict a lot, and the *ledger* is 42 clients on a few hot rows.

| | Usual: any work | Disks: main load | Disks: other work | Schema: main load | Schema: ledger |
|---|---|---|---|---|---|
| No fault | 0.38 | 0.89 | **2.1** | **8.7** | **15.8** |
| A kill, a pause, a cut or a power cut | 0.96 | **1.2** | **2.0** | **4.6** | **9.7** |
| A full disk | | **1.2** | **2.1** | | |
| A return, a join or a removal | 0.53 | **2.1** | **2.6** | **5.3** | **6.9** |
| A slow disk, or 15% of one machine's packets lost (5 s are allowed) | 1.5 | 3.0 | 2.7 | 2.4 | **12.4** |
| 15% of every server's packets lost, for 20 s | **20.4** | | | **20.4** | **20.5** |

- **Constant changes of schema starved contended work**, with no fault at all. Each redefinition by a superuser restarted the statements under
  way, and one that queued for longer than the gap between two was restarted again and again. That has since been [traced and mended](bugs/schema-11-changes-of-schema-starve-other-transactions.md).
  Kestrel's median rose from 13 to 37 ms in that run. This misses promise 18, and is worse than at 5b9b518, where the ledger waited 2.1 s without a fault and 8.5 s in a move.
- **Heavy packet loss everywhere nearly stops the cluster.** The main load ran at a tenth of its rate until the loss ended.
- **A snapshot could fail with 40001 when one of its partitions moved**: 2 reports in a minute of adding and removing nodes, on one machine. That has since been mended.
- The feed put commits that do not conflict out of their real order in 9 places among 167,628, in the run whose clocks jumped. That too has been mended.

Each figure is from one run of about four minutes, on noisy hosts, of a binary built without a profile or link-time optimisation. TLS was
last tried on separate machines [under the previous design](black-box-checks.md#the-check-of-the-design-with-shared-commits).
For what a failure costs at half of the peak load, see [the benchmarks](benchmarks-until-0.3.md#a-node-fails-at-half-of-the-peak).
