//! Overloads that would collapse a cluster without its overload controls.

use shardline_scale_simulator::{Collapse, Experiment, Report};

fn withstand(collapse: Collapse) -> Report {
    let (report, missed) = collapse.run(0, false).unwrap();
    assert_eq!(report.violations, [""; 0]);
    assert_eq!(missed, [""; 0]);
    report
}

#[test]
fn busy_wallets_form_no_convoy_after_a_zones_loss() {
    assert_eq!(withstand(Collapse::Convoy).failed(), 0);
}

#[test]
fn impatient_clients_of_a_lost_zone_log_in_elsewhere_and_are_served() {
    let report = withstand(Collapse::LoginStorm);
    assert!(report.events().contains_key("login_started"));
    assert_eq!(report.failed(), 0);
}

#[test]
fn big_transactions_are_served_at_twice_the_capacity() {
    withstand(Collapse::TwiceCapacity);
}

#[test]
fn big_transactions_are_served_at_thrice_the_capacity() {
    withstand(Collapse::ThriceCapacity);
}

#[test]
fn big_transactions_are_served_through_a_surge_within_the_capacity() {
    let (report, missed) = Collapse::TwiceCapacity.run(0, true).unwrap();
    assert_eq!((&report.violations, missed, report.failed()), (&Vec::new(), Vec::new(), 0));
}

#[test]
fn a_gateway_queues_a_crowd_and_refuses_those_that_wait_too_long() {
    let words = "run --nodes 3 --riders 20000 --rate 100 --surge 20000@0-1 --clients 4000 \
                 --no-backlog --tries 1 --seconds 2 --warmup 0 --avoid 1,2 --job-us 300";
    let experiment: Experiment = clap::Parser::parse_from(words.split_whitespace());
    let report = experiment.run().unwrap();
    assert_eq!(report.violations, [""; 0]);
    let events = report.events();
    assert!((1..events["admission_waited"]).contains(&events["admission_refused"]));
}

#[test]
fn blocks_that_all_read_and_then_write_busy_rows_go_on_committing() {
    let words = "run --nodes 4 -w busy-blocks -D accounts=1000 -D busy_blocks=100 -D form=2 \
                 --rate 2000 --no-backlog --seconds 6 --warmup 3 --median-steal 0 --max-steal 0 --clients";
    for clients in ["25", "50"] {
        let experiment: Experiment =
            clap::Parser::parse_from(words.split_whitespace().chain([clients]));
        let report = experiment.run().unwrap();
        assert_eq!(report.violations, [""; 0]);
        let rate = report.throughput(report.measured());
        assert!(rate > 50.0, "{rate} with {clients} clients a node");
    }
}

/// 33 clients get about 190 a second done.
#[test]
fn a_crowd_whose_hot_rows_come_after_its_first_is_served_in_part_and_refused_in_part() {
    let words = "run --nodes 3 --clients 1000 --rate 4000 --no-backlog --tries 1 --timeout-ms 30000 \
                 --seconds 5 --warmup 3 --median-steal 0 --max-steal 0 --tunnel-us 5 -w";
    let workload = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/busy-ledger");
    let experiment: Experiment =
        clap::Parser::parse_from(words.split_whitespace().chain([workload]));
    let report = experiment.run().unwrap();
    assert_eq!(report.violations, [""; 0]);
    let (rate, events) = (report.throughput(report.measured()), report.events());
    assert!(rate > 170.0 && events.contains_key("refused_for_agent_turn"), "{rate}");
    assert!(events["deadlock_probe"] < 50_000, "{events:?}");
}
