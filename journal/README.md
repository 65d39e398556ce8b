# Journal

Each entry records one design decision: the problem, the options, the measurements and the wrong guesses. Entries are history,
and are not rewritten when the code changes. Their figures are those of the commits that they name.

[Bugs](bugs/README.md) has a page for each one that was found in a release, and what the fixes cost. [The list of promises](promise-list.md) has
been [checked again](promise-checks.md) since, and so have [the rules, policies and limits](security-check.md) that keep tenants apart.
Each promise has [a verdict](promise-verdicts.md).

## Entries that describe the code

| Area | Entries |
|---|---|
| Replication | [The commit point](the-floor.md) · [the memory ledger](the-memory-ledger.md) · [planned restarts](nodes-that-come-back.md) · [checkpoints](checkpoints-in-the-log.md) · [their budget](background-bytes.md) · [stale disks](old-disks.md) · [rehearsals' disks](rehearsals.md) · [handing back](handing-back.md) · [handing over a log](a-recovery-hands-over-its-log.md) · [the witness](witness.md) · [the fault model's limits](beyond-one-backup.md) · [gray failures](slow-machines.md) · [overload on 36 machines](overload-on-36-machines.md) · [the balancer](balancer.md) · [aggregation](funnels.md) · [peer connections](peer-connections.md) · [upgrades](upgrades.md) · [opening older clusters](opening-older-clusters.md) · [kept releases](kept-releases.md) · [cluster version 5](cluster-version-5.md) · [cluster version 6](cluster-version-6.md) · [many cores](many-cores.md) · [zones](zones.md) · [quick failover](quick-failover.md) · [the stream and the slots](the-stream-and-the-slots.md) · [direct votes](fewer-hops.md) · [shard threads](shard-threads.md) · [shorter slots](what-a-slot-need-not-say.md) · [a crash during a planned restart](a-crash-during-a-planned-restart.md) |
| Transactions | [Two-phase commit's state](transaction-state-in-rows.md) · [saved replies](saved-replies.md) · [escrow](hot-rows.md) · [last-agent commit](last-agent.md) · [split counters](split-counters.md) · [deadlocks](deadlock-detection.md) · [snapshots](snapshot-cuts.md) · [without a pause](ticketed-cuts.md) · [changing the catalog](catalog-locks.md) · [the change feed](change-feed.md) · [splitting partitions](partition-splits.md) and [their pace](splits-in-flight.md) · [round trips](round-trips.md) · [pipelined writes](pipelined-writes.md) · [bulk commits](bulk-commits.md) · [timeouts and flow control](fewer-timers.md) · [admission at the gateway](overload.md) · [ordered sequences](ordered-sequences.md) · [the payment's path](the-payments-path.md) · [several shards](shards-in-transactions.md) · [the context](the-transactions-context.md) · [confirming blocks](confirming-blocks.md) · [tickets](tickets.md) · [escrow under real checks](escrow-under-real-checks.md) · [key locks](key-locks.md) · [draws after a hot row](hot-draws.md) · [groups at a last agent](hot-groups.md) · [assignments under a shared lock](amendments.md) · [readers that give way](idle-readers.md) · [and while they run](running-readers.md) · [moves and changes among open blocks](housekeeping.md) · [cuts and splits among a thousand nodes](a-thousand-nodes.md) · [turns to draw](turns-to-draw.md) · [hot turns](hot-turns.md) · [busy rows at the agent](busy-rows-at-the-agent.md) · [a lock on an agent's copy](locked-copies.md) · [which surprises end a node](panics-in-transactions.md) |
| Storage | [Rows](row-storage.md) · [the log's files](log-files.md) · [cold rows](cold-rows.md) and [their files](cold-files.md), [lost ones](lost-files.md) too, [under load](cold-rows-under-load.md) · [encryption and erasure](encryption-and-erasure.md) · [backups](backups.md), [through failovers](backups-through-failovers.md) too · [the archive](the-archive.md) with [its files](files-in-the-archive.md) and [its backlog](the-backlog-on-disk.md) · [cuts for the archive](cuts-for-the-archive.md) · [LSNs after a restore](lsns-after-a-restore.md) · [the standby](the-standby.md) · [its copies](keeping-a-standbys-copy.md) · [restoring past faults](restoring-past-faults.md) |
| SQL | [Plans](plans.md) · [long scans](long-scans.md) · [bound definitions](bound-definitions.md) · [names and owners](names-and-owners.md) · [partitioned and temporary tables](partitioned-tables.md) · [rights](rights.md) · [row security](row-security.md) · [size limits](size-limits.md) · [rules for logins, proxies and lockouts](logins.md) · [advisory locks](advisory-locks.md) · [command ids](command-ids.md) · [triggers](triggers.md) · [procedures that commit](procedures-that-commit.md) · [the catalog](the-catalog.md) · [join order](join-order.md) · [ranges and pages](ranges.md) · [choosing locks](choosing-locks.md) · [locks in open transactions](interactive-locks.md) · [SKIP LOCKED](skip-locked.md) · [online indexes](online-indexes.md) · [concurrent DDL](concurrent-ddl.md) · [expiry](expiry.md), and [its permission](expiry-permission.md) · [the change feed](change-feed.md) · [values](values.md) · [JSON and users' types](users-types.md) · [costly statements](costly-statements.md) · [statement budget](statement-budget.md) · [client connections](client-connections.md), and [their layers](the-connection.md) · [making room](making-room.md) · [compiled programs](compiled-programs.md) · [one description of a write](one-description-of-a-write.md) · [local indexes](local-indexes.md) · [narrow locks](narrow-locks.md) · [repartitioning](repartitioning.md) · [joins with many matches](many-matches.md) · [a slot's rate](the-feeds-rate.md) · [recording reads of the schema](recording-reads-of-the-schema.md) |
| Testing | [Real applications](real-applications.md) · [the simulator](simulator.md) · [the scale simulator](scale-simulator.md) · [the model check](model-check.md) · [checking snapshot reads](checking-cuts.md) · [fuzzing peers](fuzzing-peers.md) · [comparing with PostgreSQL](comparing-with-postgresql.md) · [scripted races](races.md) · [a quick CI](quick-ci.md) |
| Tools | [The load generator](the-load-generator.md) · [the console](the-console.md) · [lock waits, statistics and the audit log](statistics-and-audit.md) · [outcomes and orders](outcomes-and-orders.md) · [time by phase](time-by-phase.md) · [one judgment of health](one-judgment-of-health.md) |

## Investigations

Each tells what was found at the time. Some of the remedies have since been replaced.

[The baseline](baseline.md) · [known issues that have a harmless twin](twins.md) · [CPU time](processor-time.md) · [tail latency](the-slowest-percent.md) ·
[the second after a failure](the-second-after-a-failure.md) · [long waits](long-waits.md) · [black-box checks](black-box-checks.md) ·
[busy rows on 48 and 200 machines](busy-rows-on-machines.md) · [12 machines to 200](scale.md), and [its runs](earlier-machines.md) · [holding the peak on 200](two-hundred-machines.md) · [failover storms](storms.md) · [a thousand processes](a-thousand-processes.md) · · [where the time goes on 200](where-the-time-goes.md) · [the overload targets, simulated](the-overload-table.md)
[benchmarks until 0.3](benchmarks-until-0.3.md) · [the cost of 0.4's fixes](the-cost-of-0.4s-fixes.md), and [what they cost on 32 cores](what-the-fixes-of-0.4-cost.md) · [the rebuilt path, measured](the-rebuilt-path-measured.md) · [a million seeds](a-million-seeds.md), and [those for 0.4](seeds-and-mutants-for-0.4.md) and [for 0.6](seeds-and-mutants-for-0.6.md) · [the promises on separate machines](promises-on-separate-machines.md) ·
[power cuts for 0.6](power-cuts-for-0.6.md) · [the tail at the peak](the-tail.md), and [`live`'s](live-at-the-peak.md), with [its spells traced](the-spells-traced.md) and [its cost](the-cost-of-live.md) · what [a statement](the-cost-of-a-statement.md), [a block](what-a-block-costs.md) and [a real schema](a-real-schema.md) cost · [the wallet's trips](the-wallets-trips.md) ·
[cold lines](cold-lines.md) · [other ways to send a statement](other-ways-to-send-a-statement.md) · [busy tenants](busy-tenants.md) · [blocks at busy rows](blocks-at-busy-rows.md) · [small machines](small-machines.md) and [their cores](cores-of-a-small-machine.md) ·
[rows and fields](rows-and-fields.md) · [the bill below SQL](the-bill-below-sql.md) · [overload](metastable-overload.md), [its causes and the rules tried](overload-trials.md), and [small collapses](simulated-collapses.md) · [admission](admission.md) · [what a crowd costs](crowds.md) ·
[the runtime](the-runtimes-targets.md), [`production`](production-measured.md) and [release 0.4](release-0.4-measured.md), measured · [swamped nodes](swamped-nodes.md) and [gaps on links](link-gaps.md), also [on noisy hosts](noisy-hosts.md) · [quiet machines](quiet-machines.md) · [a real schema on separate machines](a-real-schema-on-separate-machines.md) ·
[a newcomer follows the manual](a-newcomer-follows-the-manual.md) · [release 0.6, measured](release-0.6-measured.md) · [a review before 0.6](a-review-before-0.6.md)

## Superseded

| Entry | Now |
|---|---|
| [Wait-die and its refinements](deadlocks.md) | [Deadlock detection](deadlock-detection.md) |
| [Batched commits](shared-commits.md) | [Last-agent commit](last-agent.md) |
| [Reading a hot row](reading-a-hot-row.md) | [Snapshots](snapshot-cuts.md) |
| [Building without libclang](building-without-libclang.md) | `make` installs libclang. |

## Older words

Earlier entries use words that the code has since given up for [the standard ones](../docs/concepts/glossary.md).

| There | Standard | There | Standard |
|---|---|---|---|
| home, runner | coordinator | block | interactive transaction |
| saved | durable | confirm | ReadIndex |
| floor | commit point | position, stamp | LSN, record id |
| note, holds, settled | promise, chosen, fully replicated | tenure | term |
| takeover, handover | failover, switchover | reunion | cold-start recovery |
| copy | replica | image, frozen view | snapshot |
| steward, deputy | placement driver, collector | solitude | stale-disk guard |
| echo, glance | pong or RTT, probe | patience, leeway, forbearance | timeout |
| pace, slow, robbed | health, degraded, CPU steal | probation | hold-down |
| detour, scout | relay, path probe | funnel, hub | aggregation tree, aggregator |
| door, place | admission queue, slot | elder, give way | older transaction, abort |
| passenger, party | member of a batched commit, the batch | glimpse | validated lock-free read |
| crowd | contended key | story, sting | scenario, directed test |
