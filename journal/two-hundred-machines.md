# Holding the peak on 200 machines

**The problem.** Kestrel's peak had [twice failed](earlier-machines.md#200-machines) on 200 machines, and we could afford them once more, for about twenty minutes. So it had to hold in
[the simulator](scale-simulator.md) first. [The benchmarks](benchmarks-until-0.3.md#200-machines) have the results.

## In the simulator

At `310d545` the rate was served, but in some seeds a few households stuck for seconds, with up to 320,000 deadlock probes a second, and no read of the settlement row ended. A run took two minutes,
so we also kept only the busy riders' transactions, on 40 nodes, and started with a slow second. That showed the same households in 20 s.

| Cause | How we knew | Remedy |
|---|---|---|
| Attempts disagreed on the order of loans | A dump of the long lock queues showed each household's wallets naming one another as the agent. Their counts hovered at the bound between two ranks | [Hysteresis](last-agent.md), and an agent locks its own rows first |
| About 700 prepared branches stayed at the settlement row for seconds | Readers asked after them 70,000 times a second, and their coordinators knew of none. We take it that aborts had overtaken their work. A question about an outcome waited for a probe of its node, and those are limited to 33 a second | It is asked every 200 ms regardless |
| Cuts came too seldom for ten reads a second | The rest after a pause grew with its square | After a narrow cut, [twice the pause at most](snapshot-cuts.md) |

**Tried and dropped.** A time limit on an agent's wait for its own row helped by itself, and changed nothing once ranks were steady. Fourteen aggregators were not clearly better than eight.
Without flow control, fares waited a little longer after a power cut in all of five seeds, so it stayed.

**A wrong guess.** We blamed the starved reads on cuts that one late node spoils. In the worst seed, five cuts a second succeeded.

**Why a read still takes 120 ms.** A cut waits twice for the slowest of 200 machines, and pauses the row's payments for the first of those waits. More cuts would cost the payments. The second wait could go if a stamp said that
its node had resumed by itself; that changes the protocol, and was not built.

## On the machines

They held, as the simulation had said, and `running-balance` did better than on its noisiest hosts. Real machines showed two more faults.

- **Healthy nodes reported themselves degraded.** Of 67 such reports, 63 had an excess round trip of exactly 200 ms, which is what a silent path counts as. In a large cluster most paths are probed briefly because a
  reply was late, and are then silent since nobody pings them. That was harmless while a node went by its best path, and not once it went by the median. Now silence counts only on a path that is being pinged.
  The one ragged seed of ten had 27 such failovers a second, and with this and other later changes it has 3.
- **A slow network starved admission.** With 50 ms round trips a gateway's 256 slots were all waiting for the network: eight machines served 16,100 of 20,000 a second. The slots now grow with the round trip, up to three times,
  and all is served. Letting slots expire sooner would have done that too, but would have weakened admission for every costly workload.

One run at 300,000 a second had 179 failures, and is void: our script began to wipe nodes for the next run in its last second.

## A thousand

The settlement row's [shares](split-counters.md) were first three at the threshold, on the partitions next to the owner's. Those are on its partners' machines, and each holder got enough packets to need aggregators itself.
With ten, spread over the cluster, 500 nodes went from 482,000 a second and a cross-shard p99 of 1,110 ms to 550,000 and 90. We did not try the two changes apart. A thousand went from 482,000 to 889,000. What is left:

- **A load that starts at once.** The row's machine is offered three times the packets that it can carry. It never sees the rate at which it would offer shares, and the clients that wait for it soon have every connection.
  Senders would have to hold back without being told.
- **Cuts.** Four a second are spoilt, and the run without reads does much better. It also has more households, so that is not proof.
- **A row just under the threshold for shares.** One machine, probably the busiest merchant's, was offered three times its packets in that run.
- **Fifty households**, with 440 transfers a second each, were not run with the new shares.

**What grows with the square of the cluster.** Every node talks to every other, so there are half a million connections, and ever fewer messages share a packet: 9.3 packets a transaction, against 7.2 on 500. And a cut of
all partitions sends every node every other's stamp. In the runs that collapsed, the busiest sender put out 30 to 50 MB a second, which we take to be that. Neither has been removed.
