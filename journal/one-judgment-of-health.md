# One judgment of health

**The problem.** Four things judged a cluster, each by its own list: `/readyz`, `cluster status`, the alert rules and the console's script. An operator's trial found the console green while 98% of
inserts failed for memory, `/readyz` passing on a node that refused every login, and no signal at all for a stopped archive. Each was a fact that one list had and the others lacked.

## Options

- **Add the missing facts to each list.** It leaves four lists.
- **Judge in Prometheus, and have the others ask it.** `/readyz` cannot depend on that.
- **A node judges itself, in one table** (`health.rs`), and the four only show the result. Chosen. A test holds each row against an alert rule of the same severity.
  The thresholds moved from the rules to the node, so a site that wants others must write rules on the plain metrics, which are all still there.

What no single node can know, a dead node or a partition that nobody leads, stays with whoever asks all the nodes.

## The console

| Find | Cause | Now |
|---|---|---|
| A death looked like a surge | Each node kept only its own past | Each also copies two others' counts, every 5 s. Scaling the survivors' counts up was rejected: clients are not spread evenly, so it would be a guess drawn as a fact |
| p99 improved in an outage | It counted commits | It counts errors too, and the age of each statement that has not ended. Those count once in a sample, so a few stuck clients among many commits show only in the new line of the longest wait |
| A gap was drawn as a straight line | Two rounds up to 90 s apart made one sample | A gap of over 7 s is filled from the nodes' pasts |
| Red during moves | Nodes answer at different moments, so a partition that swaps can seem to have no primary | That counts only after 3 s, unless the primary's node is silent |
| Found in the trial: with a node down, the survey of locks took 3 s, and the page with it | Each of its three rounds waits for that node | The page shows the last survey if the new one is late |
| Green while its node was paused | The fetch waited 20 s | A timer of three rounds, apart from the fetch |

## The line of a `COPY`

Rows are checked in their partitions. Sending a line number with each row would cost every load for the sake of an error. So the line is searched for after the error, by running the one broken
constraint on the piece's rows. That is sure only if the constraint needs nothing but copied values and no `BEFORE` trigger can change them. Otherwise no line is named.
