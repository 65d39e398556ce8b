use shardline_replication::{
    CopyState, CopyStatus, EpochNumber, Member, MemberState, NodeId, PartitionId, Placement,
    Profile,
};

use super::past::Pasts;
use super::stats::NodeStats;
use super::view::{Round, View, Watch};
use crate::health::{LOCK_HELD_LONG, Problem, Severity};

/// A cluster of three nodes and one partition. Each node has committed 100 a second.
fn round(second: u64, epoch: u64, [primary, backup]: [&str; 2], down: &str) -> Round {
    let node = |name: &str| {
        let profile = Profile { name: name.into(), ..Profile::default() };
        let copy = |state| CopyStatus {
            durable: None,
            witnessed: None,
            partition: PartitionId(0),
            epoch: EpochNumber(epoch),
            placement: Placement {
                primary: NodeId::named(primary),
                backup: Some(NodeId::named(backup)),
                arbiter: None,
            },
            state,
            bytes: 0,
            load: 0,
        };
        let roles = [(primary, CopyState::Primary), (backup, CopyState::Backup)];
        let stats = NodeStats {
            millis: 1000 * second,
            commits: 100 * second,
            waits: [(1000, 98 * second), (50_000, 2 * second)].into(),
            copies: roles
                .into_iter()
                .filter(|role| role.0 == name)
                .map(|role| copy(role.1))
                .collect(),
            ..NodeStats::default()
        };
        (
            Member {
                version: 0,
                incarnation: Default::default(),
                state: MemberState::Active,
                profile,
            },
            (name != down).then_some(stats),
        )
    };
    let nodes = ["a", "b", "c"].map(node).into();
    Round { at: 1000 * second, source: "c".into(), refresh_ms: 1000, partition_count: 1, nodes }
}

fn story(view: &View) -> Vec<&str> {
    view.events.iter().rev().map(|event| event.text.as_str()).collect()
}

#[test]
fn rates_and_percentiles_are_of_the_whole_cluster_since_the_last_round() {
    let mut watch = Watch::default();
    assert!(watch.see(round(10, 1, ["a", "b"], "")).history.is_empty());
    let view = watch.see(round(12, 1, ["a", "b"], ""));
    assert_eq!((view.history[0].commits, view.history[0].p99_ms), (300.0, Some(50.0)));
    assert_eq!((view.serving, view.replicated), (1, 1));
    assert!(view.events.is_empty());
}

#[test]
fn a_failover_and_a_move_are_told_apart() {
    let mut watch = Watch::default();
    watch.see(round(1, 1, ["a", "b"], ""));
    let stalled = watch.see(round(2, 1, ["a", "b"], "a"));
    assert_eq!((stalled.serving, stalled.nodes[0].state), (0, "down"));
    watch.see(round(3, 2, ["b", "c"], "a"));
    let view = watch.see(round(4, 3, ["a", "c"], ""));
    assert_eq!(
        story(&view),
        [
            "a stopped answering",
            "1 partition failed over from a to b",
            "a came back",
            "1 partition moved from b to a"
        ]
    );
}

#[test]
fn the_banner_counts_as_not_serving_what_the_map_draws_so() {
    let counts = |change: fn(&mut Round)| {
        let mut round = round(1, 1, ["a", "b"], "a");
        change(&mut round);
        let view = Watch::default().see(round);
        (view.serving, view.stalled)
    };
    assert_eq!(counts(|_| ()), (0, 1));
    assert_eq!(counts(|round| round.nodes[1].1 = None), (0, 1));
    let change_hands = |round: &mut Round| {
        round.nodes[1].1.as_mut().unwrap().copies[0].state = CopyState::Changing;
    };
    assert_eq!(counts(change_hands), (0, 0));
}

#[test]
fn a_partition_that_changes_hands_is_no_outage_unless_that_lasts() {
    let mut watch = Watch::default();
    let mut see = |second, moves| {
        // The new primary has answered just before it took over, and the old one just after.
        let mut round = round(second, 1, ["a", "b"], "");
        let stats = round.nodes[0].1.as_mut().unwrap();
        (stats.copies[0].state, stats.moves_wanted) = (CopyState::Backup, Some(moves));
        let view = watch.see(round);
        let findings = super::findings::of(&view).into_iter().map(|it| it.text);
        (Vec::from_iter(findings), story(&view).join(", "))
    };
    assert_eq!(see(1, 2), (vec!["2 partitions left to move".into()], String::new()));
    assert_eq!(see(2, 0), (Vec::new(), "All moves are done".into()));
    assert_eq!(see(5, 0).0, ["1 of 1 partitions are not serving"]);
}

#[test]
fn a_time_that_nobody_watched_is_left_to_the_nodes_own_pasts() {
    let mut watch = Watch::default();
    watch.see(round(1, 1, ["a", "b"], ""));
    assert_eq!(watch.see(round(2, 1, ["a", "b"], "")).history.len(), 1);
    assert!(watch.see(round(22, 1, ["a", "b"], "")).history.is_empty());
}

/// As the console does for a page that has just been opened.
fn open(watch: &mut Watch, round: Round, pasts: &Pasts) -> View {
    let mut view = watch.see(round);
    watch.recall(pasts, &mut view);
    view
}

#[test]
fn a_later_visit_marks_the_gap_and_says_who_is_back() {
    let mut watch = Watch::default();
    watch.see(round(1, 1, ["a", "b"], ""));
    watch.see(round(2, 1, ["a", "b"], "c"));
    let view = open(&mut watch, round(1000, 1, ["a", "b"], "b"), &Pasts::new());
    let story = story(&view);
    assert!(story[1].starts_with("The console was closed"), "{story:?}");
    assert_eq!(story[2..], ["b had stopped answering", "c had come back"]);
}

#[test]
fn a_restart_is_listed_however_recent_or_quick() {
    let mut watch = Watch::default();
    let former = NodeStats { incarnation: 7, ..NodeStats::default() };
    let pasts = Pasts::from([("c".into(), [(95_000, former.clone())].into())]);
    open(&mut watch, round(99, 1, ["a", "b"], ""), &pasts);
    let mut next = round(100, 1, ["a", "b"], "");
    next.nodes[2].1 = Some(former);
    assert_eq!(story(&watch.see(next)), ["c stopped answering", "c came back", "c restarted"]);
}

#[test]
fn a_dead_node_leads_a_lock_wait_and_a_planned_restart_is_only_a_notice() {
    let findings = |restarting: &str| {
        let mut round = round(1, 1, ["a", "b"], "c");
        let stats = round.nodes[0].1.as_mut().unwrap();
        let (name, text, advice) = (LOCK_HELD_LONG.into(), String::new(), String::new());
        stats.health.problems.push(Problem { name, severity: Severity::Page, text, advice });
        stats.restarting.push(NodeId::named(restarting));
        let all = super::findings::of(&Watch::default().see(round));
        Vec::from_iter(all.into_iter().map(|it| it.name))
    };
    assert_eq!(findings("b"), ["down", LOCK_HELD_LONG]);
    assert_eq!(findings("c"), [LOCK_HELD_LONG, "planned_restart"]);
}
