//! The controls of the cheaper collapses. The collapses themselves are cases in `tests/known-issues`.

use shardline_scale_simulator::{Collapse, Experiment, Report};

fn control(collapse: Collapse) -> Report {
    let (report, missed) = collapse.run(0, true).unwrap();
    assert_eq!(report.violations, [""; 0]);
    assert_eq!(missed, [""; 0]);
    report
}

#[test]
fn at_a_quarter_of_the_load_the_clients_of_a_lost_zone_log_in_elsewhere() {
    let report = control(Collapse::LoginStorm);
    assert!(report.events().contains_key("login_started"));
    assert_eq!(report.failed(), 0);
}

#[test]
fn big_transactions_are_served_through_a_surge_within_the_capacity() {
    control(Collapse::TwiceCapacity);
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
