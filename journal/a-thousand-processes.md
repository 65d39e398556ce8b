# A thousand processes on one machine

**The run.** `shardline cluster start --nodes 1000`, so 16,000 partitions, on 32 cores and one disk that
were shared with compilers: the load average was 70 before it began. So times are pessimistic.

| | Measured | Target |
|---|---|---|
| Until the cluster was whole | 12.4 s | 60 s |
| Idle CPU: median, p99, the balancer's node | 0.52%, 0.62%, 6.0% of a core | 1% |
| Idle memory: median, the busiest node | 35 MB, 79 MB | 30 MB |
| A killed node restarted, until whole | 7.0 s | |
| Kestrel | its tables were still not there after 35 s | books right |

There were also 525 takeovers, far more than the kill explains, 312 of them while the cluster was founded.
The fixes below were made and measured on 400 nodes.

**The schema change swamped its own coordinator.** It locks all 16,000 partitions. Each that had not
answered within 40 ms was probed and sought, and each that had prepared asked for the outcome every
40 ms. So the slower the coordinator was, the more it was asked why. Now every wait in an attempt grows by
60 µs for each of its participants, which for a payment is next to nothing. The price is that a schema
change of that size stays in doubt a second longer if its coordinator dies. The same nine statements
through one node, on 400 nodes with 16,000 partitions:

| | Three `CREATE TABLE`s, ms | Attempts aborted | Packets that node sent |
|---|---|---|---|
| Before | 679, 3,358, 636 | 24 | 71,230 |
| After | 273, 340, 309 | 0 | 8,824 |

**Memory was mostly the allocator's.** mimalloc asks for huge pages, and every thread soon had a few.
They help a big node, so they are now off only until a node has grown to 48 MB. Until then it also gives
back free memory once its size stands still. Median resident memory on those 400 nodes, of which about
11 MB is the program itself and is shared:

| At first | No huge pages | And giving back |
|---|---|---|
| 33.4 MB | 26.1 MB | 20.4 MB |

**The operator's commands** would have fetched every node's list of members, a million entries at each
look. They now ask for it from one node of each version of the directory.

**Afterwards, on those 400 nodes** (load average 66 to 86): whole in 4.1 s, and idle at 0.54% and 20.6 MB.
Kestrel loaded and ran with nothing failed and the books right, though at only 3,395 of the 5,000 a second
offered. A count of all wallets, begun right after a kill, took 0.58 s, and that kill's 80 takeovers were
the only ones.

**The second run of 1,000** was whole in 10.1 s and idled at 0.50% and 21 MB. The tables were made, but the
rows were not loaded after 45 s, and the load average went from 67 to 218. We had guessed that a fixed
leeway was enough. It is not, when the machine is slower than the guess: once it is over, each participant
pings the nodes that it waits for, and each coordinator all of its participants, which slows everything
further. The same happened on 400 nodes held to ten busy cores. Three changes, made together:

- A branch that holds nobody up waits twenty times as long before it asks.
- A coordinator chases nobody while answers are still coming in.
- The benchmark loads small tables first. A reference table's load had been colliding with all the others.

| 400 nodes on ten cores | Loading 120,000 rows | Takeovers | Kestrel at 1,000 a second |
|---|---|---|---|
| Before | not done after 20 s | 2,700 | |
| After | 10.7 s | 320 | none failed, books right |

## The third run, and after

With those changes Kestrel ran on 1,000 nodes at the first try, with the books right. Three things were left.
These runs shared the machine too, unless they are called quiet.

**The balancer's node heard 500 reports a second**, for 6.2% of a core, and looked over all 16,000 partitions
ten times a second.

| Option | |
|---|---|
| Report less often | A node has 0.5% to spare, which buys a report from each node every 25 s. Not built: a new node or a failover would take as long to be known. |
| Let the balancer ask only those that it cares about | Not built. The directory's news would still leave from one node. |
| **Report through √N deputies** | Built. Nobody hears more than about 17 reports a second, and news is pushed down the same tree. |

Deputies follow from the directory, and nothing depends on agreeing who they are. A dead or cut-off deputy needs
no rule of its own: the balancer asks any node that it has not heard of to report in person. It now also surveys
only when something has changed. In the simulator the busiest idle node went from 2,310 packets in 2 s to 388,
where the median has 322. On a quiet machine it used 0.79% and 0.97% of a core in two runs, and the median 0.55%.

**Starting all 1,000 again took 58 s.** After the deputies it took 6 s, and we took it to be cured. That cluster
was nearly empty. With Kestrel loaded, on a quiet machine, it had not served when it was cut off after minutes, with every core
busy. We guessed at the 5 ms timers, and then at the fetching of the schema. A count of why each takeover was made,
and a profile, showed a loop:

1. Every node logged all 16,000 new epochs, 1.1 MB, and zeroed new segments for them: gigabytes on one disk.
2. Syncs waited very unevenly, so nodes saw their partners' disks stalled and their own well. 15,325 of 15,577
   takeovers were for that.
3. A node that knew of no spare looked through all members for one, for each partition, at each tick. That took
   all the processors, and a node's syncs came to average half a second.
4. Each repeat of a proposal was logged and synced again by whoever had consented.

All four were changed. News names each incarnation once, so a node logs 0.29 MB in a restart. A node that shares
its disk with hundreds does not report a wait that their queue explains. Spares are picked without a search, and a
consent is logged once. The first and last alone were not enough:

| | All serve again after | Takeovers | Disk used |
|---|---|---|---|
| Smaller news, consents logged once | not in 22 s | 15,577 | 4.8 GB |
| And the other two | 7.1 s | 0 | 1.8 GB |

The price is that a disk which really stalls is noticed 5 ms later for each node beyond 32 that is said to share it.

**A schema change** takes about half a second. A quarter of its coordinator's time went to striking 16,000
participants off a list one by one, which is now a search. And a node whose only branches belong to such an attempt
no longer wakes 200 times a second.

## A jam after a kill

With four partners a node, a kill and a count of all wallets left 1,000 nodes jammed for as long as the load went on: a p99 of 439 and 1,217 ms, where it had been 46.
The counts showed nearly every participant asking after its outcome, and the machine was out of processor time. Each late answer starts pings, and those make the next late.

We blamed the two extra heartbeat peers, and moved the arbiters so that there are four again. It still jammed. The rule that [lets chases pass](scale.md) counts the nodes that
*one* node waits for, and here each waited for only one or two. So a node now also waits longer when its echoes are slow. In the next run the p99 was back under 60 ms within 2 s.

The first version of that applied to clusters of any size, and went by a moving average. The echoes that a cut holds back arrive all at once and raised it, and three seeds in
100,000 then waited just over their second. It now goes by each peer's latest echo, and only among a hundred nodes or more. With that, on a quiet host, the p99 after the kill was 12 ms. (It has since become the median of those, at any size.)

## The needless takeovers, and the memory

A takeover now logs its reason, and a node logs a turn that was 0.3 s late. Every needless takeover that we then saw was for silence, and the
nodes that were held up were mostly the gateways, which coordinate the wide transactions. Such a turn wakes a thousand processes, and its own gets no larger a share of the
processors than they do: it was up to 0.8 s late. The pings and questions that this started made it worse, and are now [rationed](storms.md). And as for
the disk, a node allows 1 ms more silence for each node beyond 32 that is said to share its machine. A frozen node among a thousand is thus
failed over a second later; a killed one no later. In four runs since, on a busy host, there was no needless takeover.

We had taken the memory that a coordinator keeps for scattered live blocks. Counted, 6.5 MB were live, of 48 MB. The allocator gives back only whole
huge pages, even when the process has turned them off. A small node now tells it to give back small ones. After a schema change, a load and
the console, the busiest node of 1,000 kept 53 MB, where it had kept 79.

## Still open

- On a host that steals a third of its time, a thousand nodes still jam at 2,000 a second.
- That memory is still over 30 MB. We think that the rest is scattered blocks after all.
- A starved machine still causes takeovers, and each aborts every transaction that touches all partitions. On 200
  nodes held to four busy cores, one node taken for dead cost 49 aborts of `COPY`s, for 54 that committed.

## With 0.4

Once nodes [no longer all dialled each other](bugs/every-node-dials-every-other.md), 1,000 were whole in 30 s, on a host whose compilers wanted every core. But Kestrel's schema had not been made after 120 s.
300 nodes made it in 4 s. The profile was flat: ticks, wake-ups and packets. A pong that is 30 ms late starts echo requests, 5 ms ticks and a path probe, each of which makes other pongs late, and none of them
heeded the allowance for many nodes on one machine. Now all do.

| One run each, on that crowded host | Whole | The schema | Messages relayed until it was whole; and for the schema |
|---|---|---|---|
| Before | 30 s | 6 of 19 changes in 25 s | 19,144; 48,190 |
| With the allowance | 24 s | 41 s | 0; 0 |

They then served 1,150 of 2,000 a second, with the books right, and 24 partitions were failed over from nodes that took their long round trips for a fault of their own. So those now have the allowance too, and such a node ignores its steal.
The price is that among more than 32 nodes on one machine, a starved one is kept until it is silent.
