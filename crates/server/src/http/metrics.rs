//! `/metrics`, for Prometheus. Each shard keeps plain counters, and a scrape adds them up.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, UNIX_EPOCH};

use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, MetricEncoder, NoLabelSet, text};
use prometheus_client::metrics::MetricType::{self, Counter, Gauge};
use prometheus_client::registry::Registry;
use shardline_postgres::{Histogram, Metrics, PhaseTotals};
use shardline_replication::{CopyState, Outlook, Resilience, Status};
use shardline_sql::{ExpiryMetrics, FeedMetrics};

use super::add_counts;
use crate::certs::Credentials;
use crate::health::Facts;
use crate::node::ReplayProgress;
use crate::node::standby::Standby;
use crate::node::{Handle, Server, Shard};

pub async fn scrape(State(node): State<Handle>) -> impl IntoResponse {
    let shards = node.gather(Shards::take, Shards::merge).await;
    let facts = Facts::gather(&node).await;
    let problems = facts.judge().map(|(check, has_failed)| (check.name, has_failed)).collect();
    let snapshot = node.ask(|server| Snapshot::take(server, shards, problems)).await;
    page(snapshot)
}

pub fn of_standby(standby: &Standby) -> impl IntoResponse + use<> {
    let report = standby.report();
    let is_failing = !report.errors.is_empty() || report.is_held;
    #[rustfmt::skip]
    let mut plain = vec![
        (Gauge, "standby_lag_seconds", "Age of the latest instant on this node's disk", report.fetched.time.age().as_secs()),
        (Gauge, "standby_failing", "1 while the node cannot follow the archive", is_failing.into()),
    ];
    plain.extend(standby.credentials.as_ref().map(certificate_expiry));
    page(Plain(plain))
}

pub fn of_replay(progress: &ReplayProgress) -> impl IntoResponse + use<> {
    let read = progress.read_bytes.load(std::sync::atomic::Ordering::Relaxed);
    #[rustfmt::skip]
    let plain = vec![
        (Gauge, "replay_read_bytes", "How much of its log a starting node has read", read),
        (Gauge, "replay_log_bytes", "The most that it has to read", progress.most_bytes),
    ];
    page(Plain(plain))
}

fn certificate_expiry(credentials: &Credentials) -> (MetricType, &'static str, &'static str, u64) {
    let end = credentials.current().ends_at.duration_since(UNIX_EPOCH).unwrap_or_default();
    let help = "When the node's certificate expires, in Unix time";
    (Gauge, "certificate_expiry_timestamp_seconds", help, end.as_secs())
}

fn page(snapshot: impl Collector) -> impl IntoResponse {
    let mut registry = Registry::with_prefix("shardline");
    registry.register_collector(Box::new(snapshot));
    let mut body = String::new();
    text::encode_registry(&mut body, &registry).expect("writing to a string cannot fail");
    ([(header::CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")], body)
}

/// Type, name, help and value.
#[derive(Debug)]
struct Plain(Vec<(MetricType, &'static str, &'static str, u64)>);

#[derive(Debug)]
struct Snapshot {
    plain: Plain,
    problems: Vec<(&'static str, bool)>,
    failure_latency: Histogram,
    statement_wait: Duration,
    replicas: BTreeMap<&'static str, u64>,
    events: BTreeMap<&'static str, u64>,
    resilience: Option<Resilience>,
    latency: Histogram,
    phases: PhaseTotals,
    sync_times: Histogram,
    backup_acks: Histogram,
    fsync_time: Duration,
    standing_queue: Duration,
    gap: Duration,
    lock_wait: Duration,
}

/// The figures of one shard, or the sums of several.
struct Shards {
    count: u64,
    sql: Metrics,
    expiry: ExpiryMetrics,
    feed: FeedMetrics,
    status: Status,
    lock_wait: Duration,
    statement_wait: Duration,
    backup_acks: Histogram,
    events: BTreeMap<&'static str, u64>,
}

impl Shards {
    fn take(shard: &Shard) -> Shards {
        Shards {
            count: 1,
            sql: shard.frontend.metrics(),
            expiry: shard.engine.sweeps().metrics(),
            feed: shard.engine.feed_metrics().get(),
            status: shard.node().status(),
            lock_wait: shard.node().client().longest_lock_wait(),
            statement_wait: shard
                .frontend
                .sessions
                .current_waits()
                .into_iter()
                .max()
                .unwrap_or_default(),
            backup_acks: shard.node().backup_acks(),
            events: shard.node().counts(),
        }
    }

    fn merge(mut self, other: Shards) -> Shards {
        self.backup_acks.add(&other.backup_acks);
        Shards {
            count: self.count + other.count,
            sql: self.sql.merge(other.sql),
            expiry: ExpiryMetrics {
                deleted: self.expiry.deleted + other.expiry.deleted,
                failed: self.expiry.failed + other.expiry.failed,
                lag: self.expiry.lag.max(other.expiry.lag),
                paused_tables: self.expiry.paused_tables.max(other.expiry.paused_tables),
            },
            // Only one shard in the cluster counts the slots.
            feed: if other.feed.slots > self.feed.slots { other.feed } else { self.feed },
            status: self.status.merge(other.status),
            lock_wait: self.lock_wait.max(other.lock_wait),
            statement_wait: self.statement_wait.max(other.statement_wait),
            backup_acks: self.backup_acks,
            events: add_counts(self.events, other.events),
        }
    }
}

impl Snapshot {
    fn take(
        server: &Server,
        Shards { count, sql, expiry, feed, status, lock_wait, statement_wait, backup_acks, events }: Shards,
        problems: Vec<(&'static str, bool)>,
    ) -> Snapshot {
        let (disk, memory) = (server.common.disk.progress(), &server.memory);
        let (peers, pacing) = (server.peers.traffic(), &server.peers.network.pacing);
        let read = |number: &AtomicU64| number.load(Ordering::Relaxed);
        let row_bytes = status.copies.iter().map(|copy| copy.bytes).sum();
        let nodes = status.members.iter().filter(|member| member.is_present()).count() as u64;
        let rank = server.shard.node().rank();
        #[rustfmt::skip]
        let mut plain = vec![
            (Gauge, "connections", "Open SQL connections", sql.connections),
            (Counter, "connections_accepted_total", "SQL connections made", sql.connections_accepted),
            (Counter, "logins_failed_total", "Logins refused", sql.logins_failed),
            (Gauge, "transactions_running", "Admitted and not yet ended", sql.running),
            (Gauge, "transactions_waiting", "Waiting to be admitted", sql.waiting),
            (Counter, "transactions_committed_total", "Acknowledged to clients", sql.committed),
            (Counter, "transactions_failed_total", "Ended by an error", sql.refused),
            (Counter, "transactions_shed_total", "Refused because of overload", sql.shed),
            (Counter, "transactions_unknown_total", "Answered with SQLSTATE 08007", sql.unknown),
            (Gauge, "nodes", "Nodes that the cluster expects to be running", nodes),
            (Gauge, "cores", "Threads that hold rows and serve clients", count),
            (Gauge, "machine_class", "How soon this node answers its peers: 0 quiet, 1 usual, 2 slow, 3 slowest", rank.class as u64),
            (Gauge, "ranking_version", "The number of the ranking of machines that this node goes by", rank.rankings),
            (Gauge, "oracle_replica", "1 while this node has a replica of the timestamp oracle", rank.has_oracle.into()),
            (Gauge, "peer_links", "Open connections to other nodes", peers.links),
            (Counter, "peer_links_broken_total", "Connections to other nodes lost", peers.links_broken),
            (Counter, "peer_packets_sent_total", "Packets sent to nodes", peers.packets_sent),
            (Counter, "peer_packets_received_total", "Packets from nodes", peers.packets_received),
            (Counter, "peer_sent_bytes_total", "Bytes sent to nodes", peers.bytes_sent),
            (Counter, "peer_received_bytes_total", "Bytes from nodes", peers.bytes_received),
            (Counter, "peer_writes_held_total", "Times that packets waited for a link's gap", peers.writes_held),
            (Counter, "log_fsyncs_total", "Group commits", read(&disk.syncs)),
            (Counter, "log_written_bytes_total", "Bytes appended", read(&disk.bytes_written)),
            (Gauge, "log_bytes", "How much log a restart would read", read(&disk.log_bytes)),
            (Gauge, "row_bytes", "Size of the rows held, backups included", row_bytes),
            (Gauge, "cold_file_bytes", "Size of the files of cold rows and of the archive's backlog", server.common.files.stored().bytes),
            (Counter, "expiry_rows_deleted_total", "Rows deleted because they had expired", expiry.deleted),
            (Counter, "expiry_rows_failed_total", "Failures to test or delete a row", expiry.failed),
            (Gauge, "expiry_lag_seconds", "Since the start of the last sweep that ended", expiry.lag.as_secs()),
            (Gauge, "expiry_paused_tables", "Tables that expire no rows until they are resumed", expiry.paused_tables as u64),
            (Gauge, "feed_slots", "Replication slots, as counted by one node for the cluster", feed.slots as u64),
            (Gauge, "feed_slots_lost", "Those of them that have been invalidated", feed.lost_slots as u64),
            (Gauge, "feed_lag_seconds", "Age of the oldest position that a valid slot has acknowledged", feed.lag.as_secs()),
            (Gauge, "memory_resident_bytes", "Memory in use", memory.resident().unwrap_or(0)),
            (Gauge, "memory_reserved_bytes", "For rows that rebuilds, moves and splits have yet to bring", server.shard.node().memory_use().reserved),
            (Gauge, "memory_limit_bytes", "The --memory-limit", memory.limit),
            (Gauge, "memory_limit_reached", "1 while adding data is refused", memory.is_short().into()),
            (Gauge, "disk_nearly_full", "1 while adding data is refused for the disk's sake", server.is_disk_nearly_full().into()),
            (Gauge, "archive_enabled", "1 while the cluster has an archive", server.archive.report().is_some().into()),
        ];
        plain.extend(server.credentials.as_ref().map(certificate_expiry));
        if let Some(archive) = server.archive.report() {
            let age = archive.contents.as_ref().map_or(0, |it| it.age().as_secs());
            let gaps = archive.contents.map_or(0, |it| it.gaps + it.flaws.len());
            #[rustfmt::skip]
            plain.extend([
                (Gauge, "archive_lag_seconds", "Age of the oldest commit that may not be archived", archive.lag_seconds as u64),
                (Gauge, "archive_failing", "1 while the archive cannot be used", (!archive.errors.is_empty()).into()),
                (Gauge, "archive_partitions_awaiting_base", "Primaries that may not be restorable to the present", archive.awaiting_base as u64),
                (Gauge, "archive_backlog_disk_bytes", "Files that the node keeps because the archive lacks them or their records", server.shard.node().client().backlog_file_bytes()),
                (Gauge, "archive_gaps", "Gaps and unreadable manifests, as counted by one node for the cluster", gaps as u64),
                (Gauge, "archive_restorable_age_seconds", "Age of the latest instant that can be restored, as last read by one node for the cluster", age),
                (Counter, "archive_written_bytes_total", "Bytes of segments, bases and files stored", archive.stored_bytes),
            ]);
        }
        // An alert on these should find a zero, not a gap.
        let mut replicas = BTreeMap::from([("stalled", 0), ("waits_for_room", 0)]);
        for copy in &status.copies {
            *replicas.entry(state_label(&copy.state)).or_default() += 1;
        }
        let fsync_time = Duration::from_micros(read(&disk.sync_micros));
        let resilience = server.shard.node().resilience();
        Snapshot {
            plain: Plain(plain),
            problems,
            failure_latency: sql.failure_latency,
            statement_wait,
            replicas,
            events,
            resilience,
            latency: sql.latency,
            phases: sql.phases,
            sync_times: disk.sync_times.lock().expect("its users do not panic").clone(),
            backup_acks,
            fsync_time,
            standing_queue: pacing.standing_queue(),
            gap: pacing.gap(),
            lock_wait,
        }
    }
}

fn state_label(state: &CopyState) -> &'static str {
    match state {
        CopyState::Primary => "primary",
        CopyState::Copying { .. } => "copying",
        CopyState::Changing => "changing",
        CopyState::Backup => "backup",
        CopyState::Learning => "learning",
        CopyState::Retired => "retired",
        CopyState::Stalled { .. } => "stalled",
        CopyState::WaitsForRoom { .. } => "waits_for_room",
        CopyState::FilesLost { .. } => "files_lost",
    }
}

/// The encoder is for OpenMetrics, where a counter is declared without its `_total`. Prometheus's own
/// format, which more tools read, wants it in both places. So counters' values are written as gauges'.
impl Plain {
    fn write(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        for &(kind, name, help, value) in &self.0 {
            encoder
                .encode_descriptor(name, help, None, kind)?
                .encode_gauge(&(value.min(i64::MAX as u64) as i64))?;
        }
        Ok(())
    }
}

impl Collector for Plain {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        self.write(&mut encoder)
    }
}

impl Collector for Snapshot {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        self.plain.write(&mut encoder)?;
        #[rustfmt::skip]
        let spans = [
            (Counter, "log_fsync_seconds_total", "Time spent in fsync", self.fsync_time),
            (Gauge, "oldest_lock_wait_seconds", "How long the longest wait for a row here has lasted", self.lock_wait),
            (Gauge, "oldest_statement_seconds", "How long the oldest statement that a client of this node waits for has run", self.statement_wait),
            (Gauge, "peer_standing_queue_seconds", "Delay in the network that all packets from nodes share", self.standing_queue),
            (Gauge, "peer_gap_seconds", "Least time between writes on each link to a node, as this node asks", self.gap),
        ];
        for (kind, name, help, span) in spans {
            encoder.encode_descriptor(name, help, None, kind)?.encode_gauge(&span.as_secs_f64())?;
        }
        let help = "1 while the node has this problem";
        let mut problems = encoder.encode_descriptor("problem", help, None, Gauge)?;
        for &(name, has_it) in &self.problems {
            problems.encode_family(&[("name", name)])?.encode_gauge(&i64::from(has_it))?;
        }
        let mut replicas =
            encoder.encode_descriptor("replicas", "Replicas held, by state", None, Gauge)?;
        for (&state, &count) in &self.replicas {
            replicas.encode_family(&[("state", state)])?.encode_gauge(&(count as i64))?;
        }
        if let Some(resilience) = &self.resilience {
            encode_resilience(resilience, &mut encoder)?;
        }
        let help = "Conflicts, failovers, moves and other steps of the protocols";
        let mut events = encoder.encode_descriptor("events_total", help, None, Counter)?;
        for (&event, &count) in &self.events {
            let labels = [("event", event.replace(|c: char| !c.is_alphanumeric(), "_"))];
            events.encode_family(&labels)?.encode_gauge(&(count as i64))?;
        }
        #[rustfmt::skip]
        let histograms = [
            ("transaction_duration_seconds", "Latency of committed transactions", &self.latency),
            ("transaction_failure_duration_seconds", "How long the others ran before their error", &self.failure_latency),
            ("log_sync_duration_seconds", "Time to write and fsync one group of records", &self.sync_times),
            ("backup_ack_duration_seconds", "From sending records to a backup replica until it says that they are on its disk", &self.backup_acks),
        ];
        for (name, help, histogram) in histograms {
            let metric = encoder.encode_descriptor(name, help, None, MetricType::Histogram)?;
            encode_histogram(histogram, metric)?;
        }
        encode_phases(&self.phases, &mut encoder)
    }
}

fn encode_histogram(histogram: &Histogram, mut metric: MetricEncoder) -> fmt::Result {
    let (sum, count) = (histogram.sum().as_secs_f64(), histogram.count());
    metric.encode_histogram::<NoLabelSet>(sum, count, &doublings(histogram), None)
}

fn encode_phases(phases: &PhaseTotals, encoder: &mut DescriptorEncoder) -> fmt::Result {
    let (name, help) = (
        "transaction_phase_seconds",
        "Time in each phase, of the committed transactions that had it",
    );
    let mut family = encoder.encode_descriptor(name, help, None, MetricType::Histogram)?;
    for (kind, phase, histogram) in phases.histograms() {
        encode_histogram(histogram, family.encode_family(&[("kind", kind), ("phase", phase)])?)?;
    }
    let label =
        |bound: Option<Duration>| bound.map_or("+Inf".into(), |it| it.as_secs_f64().to_string());
    let help = "Committed transactions that took less than `below` seconds, and at least half that";
    let mut family = encoder.encode_descriptor("transaction_cohort_total", help, None, Counter)?;
    for (kind, bound, cohort) in phases.cohorts() {
        let labels = [("kind", kind), ("below", &label(bound))];
        family.encode_family(&labels)?.encode_gauge(&(cohort.count as i64))?;
    }
    let (name, help) = ("transaction_cohort_seconds_total", "Those transactions' time, by phase");
    let mut family = encoder.encode_descriptor(name, help, None, Counter)?;
    for (kind, bound, cohort) in phases.cohorts() {
        for (phase, time) in cohort.phases() {
            let labels = [("kind", kind), ("below", &label(bound)), ("phase", phase)];
            family.encode_family(&labels)?.encode_gauge(&time.as_secs_f64())?;
        }
    }
    Ok(())
}

fn encode_resilience(resilience: &Resilience, encoder: &mut DescriptorEncoder) -> fmt::Result {
    let mut encode = |name, help, value: fn(&Outlook) -> i64| {
        let mut family = encoder.encode_descriptor(name, help, None, Gauge)?;
        let zone = resilience.zone.iter().map(|outlook| ("zone", outlook));
        zone.chain([("machine", &resilience.machine)]).try_for_each(|(loss, outlook)| {
            family.encode_family(&[("loss", loss)])?.encode_gauge(&value(outlook))
        })
    };
    let help = "Partitions that one such loss could stop, as counted by one node for the cluster";
    encode("loss_exposed_partitions", help, |it| it.exposed.into())?;
    let help =
        "How far one such loss could take a node over what its memory limit or its disk allows";
    encode("loss_memory_shortfall_bytes", help, |it| {
        it.shortfall.as_ref().map_or(0, |(_, bytes)| *bytes as i64)
    })
}

/// One bucket for each doubling from 64 µs, since every bucket is a time series on every node.
fn doublings(histogram: &Histogram) -> Vec<(f64, u64)> {
    let (mut buckets, mut gathered) = (Vec::new(), 0);
    for (bound, count) in histogram.buckets() {
        gathered += count;
        if bound.as_micros() >= 64 && bound.as_micros().is_power_of_two() {
            buckets.push((bound.as_secs_f64(), std::mem::take(&mut gathered)));
        }
    }
    buckets.push((f64::INFINITY, gathered));
    buckets
}
