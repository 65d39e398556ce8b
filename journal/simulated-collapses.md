# Small simulated collapses

**The problem.** [Three causes of collapse](overload-trials.md) had been found with copies of the server's admission, mostly on one seed, in runs of 36 to 200 nodes.
Three real nodes also collapsed: at twice their capacity, in transactions of ten payments, they served 9% of it. New rules need scenarios that fail without them, run the product's own code, and take about a minute.

This page has the rules and results of that time. [Admission](admission.md) has the present ones.

## One admission for the server and the simulator

The queues and the pace of logins used Tokio's clock, mutex and sockets. They are now state machines in [`crates/admission`](../crates/admission/src/lib.rs), with the same rules.
The server and the simulator each add only their timers. A crate of its own keeps a change of rule from recompiling the SQL engine: the simulator is rebuilt in about 5 s.
A copy in the simulator was the other choice. The first trials' copy lacked the queues for rows and the lobby's turns by address, and a copy would have to follow each new rule.

| To change | The rule | The server's side | The simulator's side |
|---|---|---|---|
| What a gateway admits | `queue.rs`, `transactions.rs` | `postgres/src/dispatch/pass.rs` | `machine/admission.rs` |
| Which logins start | `logins.rs`, `lobby.rs` | `server/src/node/process/clients.rs` | `machine/login.rs` |

`Admission::leave` hears when each transaction ends, but not whether it committed. `Logins` hears neither that a login has ended nor that a client has hung up, since today's rule uses neither.
The simulator sees those as `LoginStep::Password` and `Input::HangUp`. In the server a login ends when the future from `Strangers::admit` is dropped.

A simulated login is four round trips, of which the node answers three at 0.1 ms each. That is estimated, not fitted. TLS, the limit on strangers and the limit on connections are left out.
With admission and logins always on, the six older scenarios and `calibrate` pass with their limits unchanged.

## The scenarios

[`collapse.rs`](../crates/scale-simulator/src/collapse.rs) defines them. The limits are the first trials' targets, as shares of the offered load.
The figures are commits in the last second, for seeds 0, 1 and 2. CPU times are of a debug build on a crowded machine, with the drain and the check of the books.

| Scenario | Nodes | Offered | Limit | Today | With the prototype's rules 1 to 3 | CPU, s |
|---|--:|--:|--:|---|---|--:|
| `convoy` | 12 | 12,000 | 11,400 | 1,867; 2,035; 2,262 | 11,841; 12,229; 12,014 | 50 to 58 |
| `swamped-tunnel` | 72 | 4,000 | 2,909 | 929; 10; 38 | Seed 0: 1,983, or 3,948 with longer gaps | 81; 37 without the drain |
| `swamped-after-loss` | 72 | 4,000 | 2,909 | 0; 2; 0 | 5,699; 3,944; 4,731 | 70 to 92 |
| `login-storm` | 9 | 14,000 | 12,833 | 0; 0; 0 | 14,152; 14,085; 14,287 | 27 to 63 |

The prototype is [the first trials' patch](patches/overload-trials.patch), with gaps capped at 0.25 ms a node. It shows that the limits can be met, but its runs did not check the books.
The controls keep the fault, and have a quarter of the load, or a surge to three quarters of the capacity.
They pass on seeds 0, 1 and 2, in 9 to 52 s of CPU. Of those on 72 nodes, `swamped-tunnel` ran on seed 0 only, and `swamped-after-loss` on 0 and 1.
The books were right in every control, and in every collapse that was drained.

**The convoy** has lock waits, probes and reconnections that grow while the rate falls by about a quarter each second. Turns alone cure it, and so do gaps alone (seed 1).
So passing it does not show that turns work: run it once more with the gaps taken out.

**The swamped tunnel** has 0.8 to 1.3 s of packets queued at the hot row's node, and 15 ms at the median one. The prototype misses this limit too: with its gap at the cap, 71 peers fill a tunnel that takes 132 µs a packet. So a cap by the number of nodes alone is too low for a slow network.
With three times the cap, as for three times the cost, it serves all. Today's three figures are of runs without the drain. Seed 0 was run again with it, a few commits later: it served 734, and its books were right.
With a zone's loss the longest queue is 243, 743 and 84 ms, and logins then fill most tunnels. So that scenario mixes causes. Gaps alone cure it (seed 1).

**The storm** has 25,000 reconnections a second, and every tunnel full. It needs the rule for logins: with the other two rules, all three seeds still commit nothing. It collapses without the zone's loss too.

**The surges** first measure the capacity with 192 clients, which is about 1,450 transactions a second. Then 9,000 clients send, each try has 1.5 s, and a transaction is given up after four tries.
A job's cost does not grow with its statements, so `--job-us 100` stands in for the ten payments. That is a guess, and not fitted to the real nodes.

| Share of the capacity served; seeds 0, 1, 2 | Today | With 64 slots that expire only while nothing finishes, and a wait of 0.2 s | CPU, s |
|---|---|---|--:|
| `twice-capacity` | 23%, 23%, 22% | 90%, 93%, 89% | 23 to 30 |
| `thrice-capacity` | 10%, 10%, 10% | 83%, 86%; seed 2 was not run | 18 to 28 |

Today, at most a tenth of the transactions commit at their first try 2 s after the surge. That trial of four changed lines was well again in time in every run, but only about reaches 85% at three times the capacity.

## What else was tried

Each is one seed, with a zone killed unless it says otherwise. Rates are in the last second.

| Aim | Nodes, µs a packet, offered | Result |
|---|---|---|
| A convoy from latency alone | 12, 22, up to 8,000, with one household and 10 to 40 ms more for a round trip | All is served. A convoy needs tunnels that its probes can fill |
| A convoy | 12, 44, 10,000, with two households | All is served |
| A convoy among more than 32 nodes | 36, 176, 15,000, with four households | A steady 7,300, with every tunnel full. That is a lack of capacity |
| 2.5 times the load | 12, 44, 30,000, with three households | 1,700, where the prototype serves all |
| A swamped tunnel, with fares alone | 48, 44, 16,000; 48, 132, 3,000; 72, 132, 3,000 with 40 clients a machine | All recover |
| The same | 48, 132, 4,000 | 1,800, but the longest queue is only 0.1 s |
| The same | 36, 132, 6,000 | Nothing commits, but every tunnel is full of logins |
| A storm | 9, 44, 10,000, with 412 or 1,000 clients a machine | Nothing commits. But gaps and turns keep clients from timing out, so it does not test logins |
| Controls at half the load | `login-storm` and `swamped-after-loss` | Both miss their limits, so the controls have a quarter |

Clusters of 12 and 9 are below the 32 nodes at which coalescing begins. So the convoy and the storm are easier to bring on than at the first trials' size, and a new rule must also be run at that size:

    scale run -w kestrel-households --variant production --zones 3 --nodes 36 -D households=14 --riders 200000 --clients 412 \
        --median-steal 15 --max-steal 40 --tunnel-us 44 --timeout-ms 1500 --rate 150000 --seconds 20 --fault kill@0.5-20:zone-2

**Not traced.** In `swamped-after-loss` with a timeout of 10 s and no client in the lost zone (seed 1), commits also stop: 813, 19, 1 and 0 a second. Nobody logs in, and the longest queue is 119 ms.
Thousands of attempts a second are aborted for overload or lost locks, as if the hot row's partition never served again.
