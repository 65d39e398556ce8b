//! `/metrics`, for Prometheus. The node's thread keeps plain counters, and a scrape copies them.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::atomic::{AtomicU64, Ordering};

use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet, text};
use prometheus_client::metrics::MetricType::{self, Counter, Gauge};
use prometheus_client::registry::Registry;
use shardline_postgres::Histogram;
use shardline_replication::CopyState;

use crate::node::{Handle, Server};

pub async fn scrape(State(node): State<Handle>) -> impl IntoResponse {
    let mut registry = Registry::with_prefix("shardline");
    registry.register_collector(Box::new(node.ask(Snapshot::take).await));
    let mut body = String::new();
    text::encode(&mut body, &registry).expect("writing to a string cannot fail");
    ([(header::CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], body)
}

#[derive(Debug)]
struct Snapshot {
    /// Type, name, help and value.
    plain: Vec<(MetricType, &'static str, &'static str, u64)>,
    copies: BTreeMap<&'static str, u64>,
    events: BTreeMap<&'static str, u64>,
    latency: Histogram,
}

impl Snapshot {
    fn take(server: &Server) -> Snapshot {
        let (sql, peers) = (server.frontend.metrics(), server.peers.traffic());
        let (disk, memory) = (server.disk.progress(), &server.memory);
        let status = server.driver.node.status();
        let read = |number: &AtomicU64| number.load(Ordering::Relaxed);
        let row_bytes = status.copies.iter().map(|copy| copy.bytes).sum();
        let nodes = status.members.iter().filter(|member| member.is_present()).count() as u64;
        #[rustfmt::skip]
        let plain = vec![
            (Gauge, "connections", "Open SQL connections", sql.connections),
            (Counter, "connections_accepted", "SQL connections made", sql.connections_accepted),
            (Counter, "logins_failed", "Logins refused", sql.logins_failed),
            (Gauge, "transactions_running", "Admitted and not yet ended", sql.running),
            (Gauge, "transactions_waiting", "Waiting to be admitted", sql.waiting),
            (Counter, "transactions_committed", "Acknowledged to clients", sql.committed),
            (Counter, "transactions_refused", "Ended by an error", sql.refused),
            (Counter, "transactions_shed", "Refused because of overload", sql.shed),
            (Counter, "transactions_unknown", "Answered with SQLSTATE 08007", sql.unknown),
            (Gauge, "nodes", "Nodes that the cluster expects to be running", nodes),
            (Gauge, "peer_links", "Open connections to other nodes", peers.links),
            (Counter, "peer_links_broken", "Connections to other nodes lost", peers.links_broken),
            (Counter, "peer_packets_sent", "Packets sent to nodes", peers.packets_sent),
            (Counter, "peer_packets_received", "Packets from nodes", peers.packets_received),
            (Counter, "peer_sent_bytes", "Bytes sent to nodes", peers.bytes_sent),
            (Counter, "peer_received_bytes", "Bytes from nodes", peers.bytes_received),
            (Counter, "log_syncs", "Groups synced to disk", read(&disk.syncs)),
            (Counter, "log_sync_microseconds", "Time spent syncing", read(&disk.sync_micros)),
            (Counter, "log_written_bytes", "Bytes appended", read(&disk.bytes_written)),
            (Gauge, "log_bytes", "How much log a restart would read", read(&disk.log_bytes)),
            (Gauge, "row_bytes", "Size of the rows held, backups included", row_bytes),
            (Gauge, "memory_resident_bytes", "Memory in use", memory.resident().unwrap_or(0)),
            (Gauge, "memory_limit_bytes", "The --memory-limit", memory.limit),
            (Gauge, "memory_short", "1 while adding data is refused", memory.is_short().into()),
        ];
        // An alert on stalled copies should find a zero, not a gap.
        let mut copies = BTreeMap::from([("stalled", 0)]);
        for copy in &status.copies {
            *copies.entry(state_label(&copy.state)).or_default() += 1;
        }
        Snapshot { plain, copies, events: server.driver.node.counts(), latency: sql.latency }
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
    }
}

impl Collector for Snapshot {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        for &(kind, name, help, value) in &self.plain {
            let mut metric = encoder.encode_descriptor(name, help, None, kind)?;
            match kind {
                Counter => metric.encode_counter::<NoLabelSet, _, u64>(&value, None)?,
                _ => metric.encode_gauge(&(value as f64))?,
            }
        }
        let mut copies = encoder.encode_descriptor("copies", "Partitions held", None, Gauge)?;
        for (&state, &count) in &self.copies {
            copies.encode_family(&[("state", state)])?.encode_gauge(&(count as i64))?;
        }
        let help = "Conflicts, takeovers, moves and other steps of the protocols";
        let mut events = encoder.encode_descriptor("events", help, None, Counter)?;
        for (&event, count) in &self.events {
            let labels = [("event", event)];
            events.encode_family(&labels)?.encode_counter::<NoLabelSet, _, u64>(count, None)?;
        }
        let (sum, count) = (self.latency.sum().as_secs_f64(), self.latency.count());
        let help = "How long committed transactions took";
        encoder
            .encode_descriptor("transaction_seconds", help, None, MetricType::Histogram)?
            .encode_histogram::<NoLabelSet>(sum, count, &doublings(&self.latency), None)
    }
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
