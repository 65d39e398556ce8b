//! The one judgment of a node's health.
//!
//! A node works out its own problems here. `/readyz`, `/metrics` and so the alerts, `cluster status` and the
//! console only show them. What takes several nodes to see, such as a node that is down, is left to those.

use std::collections::BTreeMap;
use std::time::{Duration, Instant, SystemTime};

use serde::{Deserialize, Serialize};
use shardline_archive::Report;
use shardline_postgres::Outcomes;
use shardline_replication::{CopyState, MemberState, Status};
use shardline_transaction::CatalogVersion;

use crate::node::{Handle, Server, Shard, StoredFiles};
use crate::text::names;

pub const DEPOSED: &str = "deposed";
pub const LOCK_HELD_LONG: &str = "lock_held_long";
/// Fewer failed or slow transactions could be one person's, at a prompt.
const FEWEST_TROUBLED: u64 = 20;
const LONG_LOCK_WAIT: Duration = Duration::from_secs(5);
/// A refusal or an unknown outcome counts for so long, so that no scrape misses it.
const REFUSAL_LASTS: Duration = Duration::from_mins(1);
const UNKNOWN_OUTCOME_LASTS: Duration = Duration::from_mins(5);
const LONG_ARCHIVE_LAG_SECONDS: f64 = 10.0;
const STALE_ARCHIVE: Duration = Duration::from_mins(2);
const LONG_FEED_LAG: Duration = Duration::from_mins(5);
const LONG_EXPIRY_LAG: Duration = Duration::from_hours(1);
const CERTIFICATE_NOTICE: Duration = Duration::from_hours(30 * 24);

#[derive(Clone, Copy, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Severity {
    /// Clients or their data suffer now.
    Page,
    /// It can wait for the morning.
    Ticket,
    /// It may be as intended.
    Notice,
}

pub struct Check {
    pub name: &'static str,
    pub severity: Severity,
    /// Whether clients would do better to connect to another node.
    pub fails_readiness: bool,
    pub text: &'static str,
    advice: &'static str,
    has_failed: fn(&Facts) -> bool,
    detail: fn(&Facts) -> Option<String>,
}

const fn check(
    (name, severity): (&'static str, Severity),
    has_failed: fn(&Facts) -> bool,
    text: &'static str,
    advice: &'static str,
) -> Check {
    Check { name, severity, fails_readiness: false, text, advice, has_failed, detail: |_| None }
}

const fn detailed(detail: fn(&Facts) -> Option<String>, check: Check) -> Check {
    Check { detail, ..check }
}

const fn unready(check: Check) -> Check {
    Check { fails_readiness: true, ..check }
}

#[rustfmt::skip]
pub const CHECKS: &[Check] = {
    use Severity::*;
    &[
        unready(check(("no_cluster", Notice), |it| it.shards.status.cluster.is_none(),
            "The node is in no cluster", "")),
        unready(check(("not_active", Notice), |it| it.shards.status.cluster.is_some() && !it.is_active(),
            "The node is not an active member", "")),
        unready(check(("partitions_stalled", Page), |it| it.has_copy(|it| matches!(it, CopyState::Stalled { .. })),
            "Some partitions are waiting for other nodes", "`shardline cluster status` names those nodes.")),
        unready(check((DEPOSED, Page), |it| it.is_deposed,
            "A standby has been promoted in this cluster's place, so clients are refused", "Send them there. If the promotion was a mistake, see `shardline cluster reinstate`.")),
        unready(check(("restarting", Notice), |it| it.is_restarting,
            "The node is about to restart", "")),
        unready(check(("audit_log_failing", Page), |it| it.is_audit_failing,
            "The audit log cannot be written, so logins are refused", "The node's messages say why.")),
        check(("memory_full", Page), |it| is_within(it.memory_full_at, REFUSAL_LASTS),
            "Memory is at its limit, or was in the last minute, so new rows are refused", "Delete rows, drop a slot that is not read, or add nodes."),
        check(("disk_full", Page), |it| it.is_disk_full,
            "The disk is nearly full, so new rows are refused", "Enlarge the disk, delete rows, or add nodes."),
        check(("rebuilds_wait_for_room", Page), |it| it.has_copy(|it| matches!(it, CopyState::WaitsForRoom { .. })),
            "There is no room to rebuild some partitions", "Start the node that is down, or add one."),
        check(("files_lost", Page), |it| it.has_copy(|it| matches!(it, CopyState::FilesLost { .. })),
            "No node can supply some files of cold rows", "Bring back a node that had them, restore a backup, or accept the loss."),
        check(("outcomes_unknown", Page), |it| is_within(it.shards.unknown_at, UNKNOWN_OUTCOME_LASTS),
            "Clients have got 08007 in the last five minutes", "`shardline_outcome` settles each one."),
        check((LOCK_HELD_LONG, Page), |it| it.shards.lock_wait > LONG_LOCK_WAIT,
            "A transaction has waited over 5 s for a row", "`shardline_lock_waits` names the holder."),
        check(("overloaded", Page), |it| is_within(it.shards.shed_at, REFUSAL_LASTS),
            "Transactions have been refused for overload in the last minute", "Look for a held lock or a slow statement, and else add nodes."),
        // These leave the node ready, or one bad client could take every node out of service.
        detailed(Facts::describe_failures, check(("transactions_failing", Page), |it| it.are_many(it.shards.outcomes.failed()),
            "Over a fifth of transactions fail", "The console's top statements show which.")),
        check(("connections_full", Page), |it| is_within(it.shards.turned_away_at, REFUSAL_LASTS),
            "Logins have been refused for too many connections in the last minute", "Close idle connections, or raise `--max-connections`."),
        check(("transactions_slow", Ticket), |it| it.are_many(it.shards.outcomes.slow),
            "Over a fifth of transactions take more than a second", "The console's top statements show which."),
        check(("slot_lost", Page), |it| it.shards.lost_slots > 0,
            "A replication slot has lost changes", "Catch its consumer up from the tables, and then resume expiry."),
        check(("archive_behind", Page), |it| it.archive_is(|it| it.lag_seconds > LONG_ARCHIVE_LAG_SECONDS),
            "The archive is over 10 s behind", "Look at the store, and at the network to it."),
        detailed(Facts::describe_archive_error, check(("archive_failing", Ticket), |it| it.archive_is(|it| !it.errors.is_empty()),
            "The archive cannot be used", "`shardline cluster status` shows each node's errors.")),
        check(("archive_lacks_bases", Ticket), |it| it.archive_is(|it| it.awaiting_base > 0),
            "Some partitions may not be restorable until they have a new base", "Look at the store, and at the network to it."),
        check(("archive_stale", Ticket), |it| it.archive_is(|it| it.contents.as_ref().is_some_and(|it| it.age() > STALE_ARCHIVE)),
            "No instant of the last two minutes can be restored", "`shardline restore --check` says what is missing."),
        check(("feed_behind", Ticket), |it| it.shards.feed_lag > LONG_FEED_LAG,
            "A slot's consumer is over five minutes behind", "`pg_replication_slots` shows which."),
        check(("expiry_paused", Ticket), |it| it.shards.paused_tables > 0,
            "Expiry is paused for some tables, so they grow", "`shardline_expiry` says which, and why."),
        check(("expiry_behind", Ticket), |it| it.shards.expiry_lag > LONG_EXPIRY_LAG,
            "Expired rows are not being deleted", "`shardline_expiry` says why."),
        check(("certificate_expiring", Ticket), |it| it.certificate_end.is_some_and(|end| end < SystemTime::now() + CERTIFICATE_NOTICE),
            "The certificate expires within 30 days", "Renew it with `shardline certs`, and send the node SIGHUP."),
        check(("damaged_log_takes_room", Notice), |it| it.has_large_damaged_log,
            "A damaged log takes much of the disk", "If a rebuild waits for room, move the node's `log/set-aside-N` to another disk."),
        // A drained node may not be sent the catalog, which has the setting.
        check(("no_archive", Notice), |it| it.is_active() && matches!(it.shards.archive_setting, Some((_, None))),
            "The cluster has no archive", "`shardline backup --continuous` starts one."),
    ]
};

fn is_within(time: Option<Instant>, span: Duration) -> bool {
    time.is_some_and(|it| it.elapsed() < span)
}

/// What the checks go by.
pub struct Facts {
    shards: ShardFacts,
    is_deposed: bool,
    is_restarting: bool,
    is_audit_failing: bool,
    memory_full_at: Option<Instant>,
    is_disk_full: bool,
    has_large_damaged_log: bool,
    archive: Option<Report>,
    certificate_end: Option<SystemTime>,
    vitals: Vitals,
}

/// Those of one shard, or the worst of several.
struct ShardFacts {
    status: Status,
    lock_wait: Duration,
    shed_at: Option<Instant>,
    unknown_at: Option<Instant>,
    turned_away_at: Option<Instant>,
    outcomes: Outcomes,
    /// The latest catalog's version, and its setting. None on a node that has just started, and has no catalog.
    archive_setting: Option<(CatalogVersion, Option<Vec<u8>>)>,
    lost_slots: usize,
    feed_lag: Duration,
    paused_tables: usize,
    expiry_lag: Duration,
}

/// How near a node is to its limits.
#[derive(Clone, Default, Deserialize, Serialize)]
pub struct Vitals {
    pub memory_bytes: Option<u64>,
    pub memory_limit: u64,
    pub disk_free_bytes: Option<u64>,
    /// Those of cold rows, and of the archive's backlog.
    pub files: StoredFiles,
    pub archive_lag_seconds: Option<f64>,
}

/// What a node tells others. It has its own words, since they may run another release.
#[derive(Clone, Default, Deserialize, Serialize)]
pub struct Health {
    pub problems: Vec<Problem>,
    pub vitals: Vitals,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Problem {
    pub name: String,
    pub severity: Severity,
    pub text: String,
    pub advice: String,
}

impl ShardFacts {
    fn of(shard: &Shard) -> ShardFacts {
        let (sql, feed) = (shard.frontend.metrics.borrow(), shard.engine.feed_metrics().get());
        let expiry = shard.engine.sweeps().metrics();
        let client = shard.node().client();
        // The default version is also that of a new cluster's catalog.
        let is_known = |version: CatalogVersion| {
            version != CatalogVersion::default()
                || client.settled_catalog().is_some_and(|it| it.version == version)
        };
        ShardFacts {
            status: shard.node().status(),
            lock_wait: shard.node().client().longest_lock_wait(),
            shed_at: sql.shed_at,
            unknown_at: sql.unknown_at,
            turned_away_at: sql.turned_away_at,
            outcomes: sql.outcomes(),
            archive_setting: Some(client.archive_setting()).filter(|it| is_known(it.0)),
            lost_slots: feed.lost_slots,
            feed_lag: feed.lag,
            paused_tables: expiry.paused_tables,
            expiry_lag: expiry.lag,
        }
    }

    fn merge(self, other: ShardFacts) -> ShardFacts {
        ShardFacts {
            status: self.status.merge(other.status),
            lock_wait: self.lock_wait.max(other.lock_wait),
            shed_at: self.shed_at.max(other.shed_at),
            unknown_at: self.unknown_at.max(other.unknown_at),
            turned_away_at: self.turned_away_at.max(other.turned_away_at),
            outcomes: self.outcomes.merge(other.outcomes),
            archive_setting: self.archive_setting.max(other.archive_setting),
            lost_slots: self.lost_slots.max(other.lost_slots),
            feed_lag: self.feed_lag.max(other.feed_lag),
            paused_tables: self.paused_tables.max(other.paused_tables),
            expiry_lag: self.expiry_lag.max(other.expiry_lag),
        }
    }
}

impl Facts {
    pub async fn gather(node: &Handle) -> Facts {
        let shards = node.gather(ShardFacts::of, ShardFacts::merge).await;
        node.ask(|server| Facts::of(server, shards)).await
    }

    fn of(server: &Server, shards: ShardFacts) -> Facts {
        let archive = server.archive.report();
        Facts {
            shards,
            is_deposed: server.deposition.is_deposed(),
            is_restarting: server.shard.node().planned_restart().is_some(),
            is_audit_failing: crate::node::is_audit_failing(),
            memory_full_at: server.memory.short_at(),
            is_disk_full: server.is_disk_nearly_full(),
            has_large_damaged_log: server.disk_space.has_large_damaged_log.get(),
            certificate_end: server.credentials.as_ref().map(|it| it.current().ends_at),
            vitals: Vitals {
                memory_bytes: server.memory.resident(),
                memory_limit: server.memory.limit,
                disk_free_bytes: server.disk_space.free_bytes(),
                files: server.common.files.stored(),
                archive_lag_seconds: archive.as_ref().map(|it| it.lag_seconds),
            },
            archive,
        }
    }

    fn is_active(&self) -> bool {
        let Status { cluster, members, profile, .. } = &self.shards.status;
        let own = members.iter().find(|member| member.profile.name == profile.name);
        cluster.is_some() && own.is_some_and(|member| member.state == MemberState::Active)
    }

    fn has_copy(&self, is_wanted: fn(&CopyState) -> bool) -> bool {
        self.shards.status.copies.iter().any(|copy| is_wanted(&copy.state))
    }

    fn archive_is(&self, test: fn(&Report) -> bool) -> bool {
        self.archive.as_ref().is_some_and(test)
    }

    fn describe_archive_error(&self) -> Option<String> {
        let Report { setting, errors, .. } = self.archive.as_ref()?;
        Some(format!("{}: {}", setting.source.place, errors.values().next()?))
    }

    fn ended_lately(&self) -> u64 {
        self.shards.outcomes.committed + self.shards.outcomes.failed()
    }

    fn are_many(&self, transactions: u64) -> bool {
        transactions >= FEWEST_TROUBLED && 5 * transactions > self.ended_lately()
    }

    fn describe_failures(&self) -> Option<String> {
        let ShardFacts { outcomes, status, .. } = &self.shards;
        let code = outcomes.commonest_error()?;
        let percent = 100 * outcomes.failed() / self.ended_lately();
        let name = code.condition().map(|it| format!(", {it}")).unwrap_or_default();
        Some(format!("{percent}% on {}, most often with {code}{name}", status.profile.name))
    }

    /// Every check, with whether it has failed.
    pub fn judge(&self) -> impl Iterator<Item = (&'static Check, bool)> {
        CHECKS.iter().map(|check| (check, (check.has_failed)(self)))
    }

    pub fn health(&self) -> Health {
        let failed = self.judge().filter(|(_, has_failed)| *has_failed);
        let problems = failed.map(|(check, _)| Problem {
            name: check.name.into(),
            severity: check.severity,
            text: (check.detail)(self)
                .map_or(check.text.into(), |it| format!("{}: {it}", check.text)),
            advice: check.advice.into(),
        });
        Health { problems: problems.collect(), vitals: self.vitals.clone() }
    }
}

/// Each problem once, the gravest first. Its text names its nodes, unless all have it.
pub fn summarize<'a>(nodes: impl Iterator<Item = (&'a str, &'a Health)>) -> Vec<Problem> {
    let (mut found, mut all) = (BTreeMap::new(), 0);
    for (node, health) in nodes {
        all += 1;
        for problem in &health.problems {
            let rank = CHECKS.iter().position(|it| it.name == problem.name);
            let entry = found.entry((problem.severity, rank, &problem.name));
            entry.or_insert((problem, Vec::new())).1.push(node);
        }
    }
    let placed = found.into_values().map(|(problem, nodes)| match nodes.len() == all {
        true => problem.clone(),
        false => {
            Problem { text: format!("{} ({})", problem.text, names(&nodes)), ..problem.clone() }
        }
    });
    placed.collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_problem_that_needs_someone_has_an_alert_of_its_severity() {
        let rules = include_str!("../../../packaging/alerts.yml");
        for check in CHECKS.iter().filter(|it| it.severity != Severity::Notice) {
            let series = format!("shardline_problem{{name=\"{}\"}}", check.name);
            let rule = rules.split("- alert:").find(|it| it.contains(&series)).expect(check.name);
            let severity = format!("severity: {:?}", check.severity).to_lowercase();
            assert!(rule.contains(&severity), "{rule}");
        }
        for named in rules.split("shardline_problem{name=\"").skip(1) {
            assert!(
                CHECKS.iter().any(|it| named.starts_with(&format!("{}\"", it.name))),
                "{named}"
            );
        }
    }
}
