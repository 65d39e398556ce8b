# A witness for two lost disks

**The problem.** On three nodes: copy one disk, update every row, kill that node and another, put the copy back and empty
the other. A quarter of the rows came back with their old values, and the cluster called itself whole, in 7 runs of 7.
Recovery compared epochs, and nothing had changed epoch. Within an epoch only the two replicas knew how long the log was.
Our own last test emptied both disks, which recovery does see, and the model check allowed one bad disk at a time.

**Options.**

| | Unseen window | Cost |
|---|---|---|
| The arbiter fsyncs every commit's position | none | A third disk and network path in every commit's latency; that is a second backup in all but the bytes |
| Change epoch every second | 1 s | Every node logs every replicated epoch, so nodes × partitions writes a second |
| Put positions in the directory's gossip | seconds | The same, and a directory that never settles |
| **The primary reports to the arbiter on a timer** | 300 ms, a round trip and an fsync | At most 3.3 reports a second for a partition that is written, none for an idle one |

None was timed; the last is the only one that is off the commit path and does not grow with the cluster.

**The rule.** The arbiter keeps the highest position that it has been told is durable. Recovery already hears the arbiter,
and now refuses if every log ends before that position. A report needs no check of its epoch, since a durable record is in
every later history. A node that stops being the arbiter forgets the position only once it knows of a later, fully
replicated epoch, and that refuses more than the position did.

`cluster wait` also waits until what was durable has been witnessed. Otherwise the reproduction above, run quickly,
would have fallen into the window.

**The model check.** `--two-disks` empties or rolls back any two disks at once in a whole cluster. No state serves less
than was witnessed, and with the rule dropped there is a counterexample. The first one that it found *with* the rule was
the model's own fault: it counted the ended epoch's last record as saved again after the loss.

**What it cannot do.** Recovery hears only the nodes that some disk names. If the old backup was down during a failover, and
the two nodes that went on are both rolled back to before it, all three agree on a stale epoch, and nobody asks the new
arbiter. To hear every member would close that, and would make each partition's recovery wait for all 200 machines.
It now hears [a few more](bugs/known-2-two-old-disks-and-a-paused-witness.md).
