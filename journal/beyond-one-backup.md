# What one backup cannot cover

## The problem
The known issues of 0.5 mixed bugs with limits of the fault model. A list that can never be emptied hides the entries that can. So each entry that claimed
"no fix is possible" was argued again, and those that hold moved to [the promises](../docs/concepts/promises.md#beyond-one-backup).

## The test
An entry is a limit only if two runs give the nodes the same input, and call for different answers.

| | One run | Another, with the same input | Verdict |
|---|---|---|---|
| [Two old disks](bugs/two-directories-that-are-put-back-serve-old-rows.md) | All three machines lose power at t, and must serve | One stops at t. Two commit more, and are put back to t | Holds |
| [A lone old disk](bugs/a-lone-disk-without-join-serves-old-rows.md) | A lone node restarts | It commits more, and its disk is put back | Holds for one machine. See below for `--join` |
| [A reverted VM](bugs/a-reverted-machine-keeps-its-incarnation.md) | A backup pauses, and its primary dies | The backup is reverted past a commit that the arbiter lacks | Holds. The limit of 0.35 s is a choice between waiting and noticing |
| [No witness](bugs/nodes-stopped-in-turn-wait-for-an-operator.md) | Two crash with no witness | They go on, and are put back | Holds |
| A test cluster's disk | One disk has run in a test cluster | It is the real one, and the other two are old | Holds |
| [A removed seed](bugs/a-node-waits-for-a-removed-seed.md) | The seed is gone | It came back, and this disk is old | Holds |
| The order in a restore | Two commits on other nodes overlap | A client ordered them, within the clocks' error | Holds for today's logs only. See below |

## Two that are weaker than they look
**The order in a restore** could be recorded. Every commit would have to fetch a ticket, as published ones do, or wait out the clocks' error. The first adds a trip to one
node to every payment, and the second makes an answer depend on a clock. A restore's instant is itself only good to a second, so neither was built.

It was looked at again for 0.7 (listed-11 of 0.6), with the idea of recording a cut once a second for which no payment waits. No code was written, for this reason.
A cut must fall so that no node acknowledges a commit beyond it while another can still begin one before it. Two nodes cannot cross it at one instant. So the first to cross must hold its answers
until it hears that all have, or its commits must ask a third. Those are the two ways in which a snapshot is taken: a pause, or tickets.
So each cut costs the payments of its moment a round trip. None can be made while a partition is away, which is just when a region's last seconds are wanted.
And a promotion that goes back to the last cut loses up to a second more of acknowledged payments, to put two unrelated ones in order. That seemed the worse loss.
Cuts that hold nobody [were built later](cuts-for-the-archive.md), and narrow the case.

**A disk from a cluster's single-machine days** is caught if its node is started with `--join`. The cluster could insist on that, by admitting a second machine only once the first
has been started so. That needs a restart of the only node, and so an outage, to grow a cluster which today grows while it serves. It would still miss a command line that is put
back with its disk. It was not built. Instead the node [records its first peer off that disk](bugs/a-lone-disk-without-join-serves-old-rows.md), which misses only the same.

## A wrong guess
0.5 also called it impossible to keep an idle cluster from taking a test cluster's rows. Both runs there allow a refusal, so that was a bug.
