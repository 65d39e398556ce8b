//! Trouble on the network, and growth, may cost only so much.
//! `shardline-scale-simulator scenario NAME` shows why one fails.

use shardline_scale_simulator::{Collapse, Scenario};

fn assert_within_limits(scenario: Scenario) {
    let (_, missed) = scenario.run(0).unwrap();
    assert!(missed.is_empty(), "{missed:#?}");
}

fn assert_holds(collapse: Collapse) {
    let (report, missed) = collapse.run(0, false).unwrap();
    assert_eq!(report.violations, [""; 0]);
    assert_eq!(missed, [""; 0]);
}

#[test]
fn a_hot_rows_node_is_not_sent_more_packets_than_its_network_can_take() {
    assert_holds(Collapse::SwampedTunnel);
}

#[test]
fn nor_is_it_after_the_loss_of_a_zone() {
    assert_holds(Collapse::SwampedAfterLoss);
}

#[test]
fn no_row_collapses_on_a_slow_network_and_latency_recovers() {
    assert_within_limits(Scenario::SlowNetwork);
}

#[test]
fn a_machine_that_loses_packets_costs_two_seconds_at_most() {
    assert_within_limits(Scenario::PacketLoss);
}

#[test]
fn growing_from_four_partitions_to_sixteen_nodes_keeps_the_p99_within_twice_the_usual() {
    assert_within_limits(Scenario::Growth);
}

#[test]
fn a_silent_machine_costs_three_tenths_of_a_second_at_most() {
    assert_within_limits(Scenario::PowerLoss);
}

#[test]
fn an_overloaded_cluster_that_loses_a_zone_does_not_collapse() {
    assert_within_limits(Scenario::Overload);
}

#[test]
fn payments_go_on_through_a_cut_between_zones_the_loss_of_one_and_then_of_a_machine() {
    assert_within_limits(Scenario::Zones);
}
