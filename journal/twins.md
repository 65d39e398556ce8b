# Known issues that have a harmless twin

[The test](beyond-one-backup.md#the-test) is the usual one. If two runs give the nodes the same input and call for different answers, no rule can be right in both. Each issue below was gone through again for 0.7, to look for an input that differs.
They stay among the known issues, with their cases.

## A new container forgets that it had peers (known-6)

| | Harmless | Harmful |
|---|---|---|
| Until t | One node runs alone, without `--join` | The same |
| Then | It stops | It stops, and its volume is copied. It grows to three machines, commits, and all stop. The copy is put back |
| At last | A new container starts on the volume | The same |

The volume is as of t in both. The container is as its image has it, and the flags are the same. The peers are down, so no packet comes. The node has no other input, and in the first run it must serve.

Nothing that is written after t can help, since all of it is on the volume, in the container or on the peers. Nothing that is written before t can, since the runs are the same until then.
That disposes of the last idea, a record that a lone node keeps off its volume from its first start, and whose absence makes it wait. It is absent in both runs, so every lone node in a container would wait at every upgrade.
Only storage that outlives both the container and the put-back differs, and that is the second volume which the manual asks for.

## Two disks of one machine against two others (listed-6 and failures-9)

Machine A has two nodes, and machines B and C have one each. All stop at t, and are copied.

| | One run | The other |
|---|---|---|
| After t | All four run again as the real cluster, and commit | All four run again as a test cluster, under the same names, and commit |
| Then | A is put back to t | A is put back to t, which is where the real cluster stands |
| The right answer | Serve what B and C have | Do not serve it |

The runs are the same, step for step and byte for byte. They differ only in which history the operator calls real. So a rule can only choose which run to get wrong, for each shape of A:

| A has | The choice | Why |
|---|---|---|
| One file system | Serve. listed-6 stays | The first run has one old disk, which the promises cover. To wait would make an operator necessary for that ordinary fault |
| Two | Wait. failures-9 stays | The first run has two old disks, which they do not cover. Waiting loses nothing, and serving would lose the second run's rows |

## The others

| Issue | The pair of runs |
|---|---|
| A slot takes another cluster's position (listed-12) | [A consumer that reconnects sends the same bytes](lsns-after-a-restore.md#what-cannot-be-told-apart) |
| Three machines wait for both nodes (recovery-5) | [One order of return has a twin with an old disk](a-crash-during-a-planned-restart.md). The other was built, and broke a promise |
| A promoted sequence repeats numbers (listed-9) | [The lost seconds drew none, or all](bugs/a-restore-to-long-ago-repeats-numbers.md#what-cannot-be-done) |

## One that has no such proof

`restore --as-of` refuses some times just after most nodes have crashed (known-51). The samples that would date the last commits die with the nodes. With today's logs a commit at a right clock looks like an earlier one at a clock that jumped and came back.

To restore the nearest earlier time, if that is within the promised second, looked free. It is wrong: that time is itself accepted only with a second's slack, so the errors would add up.
The real fix is to put the samples in the partitions' logs, where they would outlive a crash. That was not built. The refusal names two times that can be restored, and loses nothing.
