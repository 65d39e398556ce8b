//! The bounds that are small enough to check every time. `journal/model-check.md` has larger ones.

use clap::{Parser, ValueEnum};

use super::{Bounds, Rule};

const TWO_PUT_BACK: &str =
    "--nodes 3 --writes 0 --kinds empty-disk,old-disk --faults 2 --overlapping --put-back";

const UNWITNESSED: &str = "--nodes 3 --proposals 1 --faults 2 --overlapping --unwitnessed";
/// The first epoch has no arbiter.
const DRAINED: &str = "--nodes 3 --roles 2 --proposals 1 --faults 2 --overlapping --unwitnessed";
const ONE_REHEARSED: &str = "--nodes 3 --proposals 1 --writes 1 --rehearsed 1";
const TWO_REHEARSED: &str = "--nodes 3 --proposals 1 --writes 1 --rehearsed 2";
const LAST_DISK: &str = "--nodes 3 --roles 2 --few-machines --proposals 0 --writes 3 --faults 2 \
                         --kinds loss,old-disk --overlapping --one-old-disk";

fn bounds(flags: &str) -> Bounds {
    #[derive(Parser)]
    #[command(no_binary_name = true)]
    struct Flags {
        #[command(flatten)]
        bounds: Bounds,
    }
    Flags::parse_from(flags.split_whitespace()).bounds
}

fn holds_in_every_state(flags: &str) {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let finding = bounds(flags).check(cores.min(8));
    assert!(finding.counterexample.is_none(), "{finding}");
    assert!(finding.states > 100_000, "the model hardly moves: {finding}");
}

#[test]
fn no_order_of_messages_loses_a_write() {
    holds_in_every_state("--proposals 2 --writes 1");
    holds_in_every_state("--proposals 3 --writes 0 --nodes 3");
}

#[test]
fn nor_does_an_empty_disk() {
    holds_in_every_state("--proposals 2 --writes 1 --kinds empty-disk");
}

#[test]
fn nor_an_old_disk() {
    holds_in_every_state("--proposals 2 --writes 0 --kinds old-disk");
}

#[test]
fn nor_a_restart_or_a_lost_node() {
    holds_in_every_state("--proposals 2 --writes 0 --kinds restart,loss");
}

#[test]
fn nor_growing_from_one_machine_or_shrinking_to_it() {
    for roles in [1, 2] {
        let kinds = "--kinds empty-disk,old-disk";
        holds_in_every_state(&format!(
            "--nodes 3 --roles {roles} --few-machines --writes 0 {kinds}"
        ));
    }
}

#[test]
fn nor_an_old_disk_from_before_a_lost_partner_was_replaced() {
    holds_in_every_state(
        "--nodes 3 --roles 2 --few-machines --writes 0 --faults 2 --kinds loss,old-disk",
    );
}

#[test]
fn nor_a_handover_that_does_not_wait_for_the_log() {
    holds_in_every_state("--hasty --proposals 2 --writes 1");
}

/// A failover, a readmission or an attempt at one, and whatever a fault then takes.
#[test]
fn nor_a_learner_beside_a_backup_that_has_only_the_log() {
    let flags = "--nodes 3 --strays 1 --kinds restart,empty-disk,old-disk";
    holds_in_every_state(&format!("{flags} --proposals 2 --writes 1"));
    let finding = bounds(&format!("{flags} --proposals 4 --writes 2")).sample(1, 500_000);
    assert!(finding.counterexample.is_none(), "{finding}");
}

#[test]
fn nor_a_log_that_is_handed_over_however_late() {
    holds_in_every_state("--log-handover --nodes 3 --proposals 2 --writes 1 --kinds empty-disk");
    let faults = "--kinds restart,empty-disk,old-disk --faults 2";
    let flags = format!("--log-handover --proposals 4 --writes 2 --strays 1 {faults}");
    let finding = bounds(&flags).sample(1, 500_000);
    assert!(finding.counterexample.is_none(), "{finding}");
}

#[test]
fn after_two_losses_old_rows_are_never_served() {
    holds_in_every_state("--proposals 2 --writes 0 --kinds loss --faults 2 --overlapping");
}

#[test]
fn nor_after_two_empty_disks_whatever_the_third_node_has_missed() {
    let faults = "--kinds empty-disk,loss --faults 2 --overlapping";
    holds_in_every_state(&format!("--nodes 3 --proposals 2 --writes 1 {faults}"));
    let finding = bounds(&format!("--nodes 5 --proposals 4 {faults}")).sample(1, 500_000);
    assert!(finding.counterexample.is_none(), "{finding}");
}

#[test]
fn nor_if_either_disk_is_known_to_have_been_put_back() {
    holds_in_every_state(TWO_PUT_BACK);
}

#[test]
fn after_two_bad_disks_what_was_witnessed_is_served_or_nothing_is() {
    holds_in_every_state("--nodes 3 --proposals 1 --writes 2 --two-disks --overlapping");
    let flags = "--nodes 4 --proposals 4 --writes 2 --strays 1 --two-disks --overlapping";
    let finding = bounds(flags).sample(1, 500_000);
    assert!(finding.counterexample.is_none(), "{finding}");
}

#[test]
fn snapshots_from_a_time_without_a_witness_are_refused_and_sealed_disks_are_not() {
    holds_in_every_state(UNWITNESSED);
    holds_in_every_state(DRAINED);
}

#[test]
fn an_old_disk_is_not_served_for_its_only_partner_being_lost() {
    let finding = bounds(LAST_DISK).check(1);
    assert!(finding.counterexample.is_none(), "{finding}");
}

#[test]
fn a_node_that_runs_on_after_it_is_forgotten_loses_nothing() {
    holds_in_every_state("--proposals 2 --writes 1 --kinds false-loss");
}

#[test]
fn a_backup_that_is_put_back_with_its_memory_loses_nothing() {
    holds_in_every_state("--proposals 2 --writes 1 --nodes 3 --kinds revert");
}

#[test]
fn a_rehearsals_disk_stays_apart_though_the_original_was_idle() {
    holds_in_every_state(ONE_REHEARSED);
}

#[test]
fn so_do_two_unless_the_last_good_disk_has_witnessed_nothing_since() {
    holds_in_every_state(TWO_REHEARSED);
    for (nodes, disks) in [(3, 1), (3, 2), (4, 2)] {
        let flags = format!("--nodes {nodes} --proposals 4 --writes 2 --rehearsed {disks}");
        let finding = bounds(&flags).sample(1, 200_000);
        assert!(finding.counterexample.is_none(), "{finding}");
    }
}

#[test]
fn long_histories_keep_the_promises_too() {
    let all = "--kinds restart,empty-disk,old-disk,loss --few-machines";
    let flags = format!("--nodes 5 --proposals 6 --writes 2 --strays 2 --faults 3 {all}");
    let finding = bounds(&flags).sample(1, 500_000);
    assert!(finding.counterexample.is_none(), "{finding}");
}

/// One thread makes the search, and so the counterexample, the same every time.
#[test]
fn every_rule_is_needed() {
    std::thread::scope(|scope| {
        for &rule in Rule::value_variants() {
            scope.spawn(move || {
                let without = |flags| Bounds { without: Some(rule), ..bounds(flags) };
                let sample = |flags| without(flags).sample(1, 20_000_000);
                let finding = match rule {
                    Rule::Fence | Rule::ConsentOnce | Rule::AwaitConsent | Rule::Covers => {
                        sample("")
                    }
                    Rule::NeverBegun => without("--nodes 3").check(1),
                    Rule::Unchanged | Rule::BothHalves | Rule::OneEpoch => sample(""),
                    Rule::Unanimous => sample("--kinds empty-disk,old-disk"),
                    Rule::Tombstone => without("--writes 0 --kinds old-disk").check(1),
                    Rule::FirstRecord => without("--nodes 3 --proposals 3").check(1),
                    Rule::Incarnations | Rule::KeepRows | Rule::FloorWaits => {
                        sample("--kinds empty-disk")
                    }
                    Rule::HearAll => sample("--kinds old-disk"),
                    Rule::FollowNotes | Rule::KeepNotes => {
                        sample("--proposals 4 --writes 0 --kinds empty-disk,old-disk")
                    }
                    Rule::LoneHearsEveryone => {
                        sample("--nodes 3 --roles 1 --few-machines --kinds old-disk")
                    }
                    Rule::RefuseAfterLosses => sample("--kinds loss --faults 2 --overlapping"),
                    Rule::Witness => without("--nodes 3 --two-disks --overlapping").check(1),
                    Rule::NewLogsForget => {
                        sample("--nodes 3 --kinds empty-disk --faults 2 --overlapping")
                    }
                    Rule::Mark | Rule::SealBinds => without(UNWITNESSED).check(1),
                    Rule::SealNeedsArbiter | Rule::AwaitThird => without(DRAINED).check(1),
                    Rule::RevertWaits => without("--nodes 3 --proposals 1 --kinds revert").check(1),
                    Rule::LastDiskWaits => without(LAST_DISK).check(1),
                    Rule::Ancestry => sample(TWO_REHEARSED),
                    Rule::Introduction => {
                        sample("--nodes 4 --proposals 1 --writes 0 --rehearsed 2")
                    }
                    Rule::TakeOnlyLater | Rule::TakeUnsettled => {
                        sample("--log-handover --kinds empty-disk")
                    }
                    Rule::Denial => sample(ONE_REHEARSED),
                    Rule::TwoMustDeny => {
                        sample("--nodes 3 --writes 0 --kinds old-disk,restart --faults 2")
                    }
                    Rule::PutBackForgets => sample(TWO_PUT_BACK),
                    Rule::Onlookers => sample("--writes 0 --two-disks --overlapping"),
                    Rule::Relearn => without("--writes 0 --kinds empty-disk --faults 2").check(1),
                };
                println!("without {rule:?}, {} states: {finding}", finding.states);
                assert!(finding.counterexample.is_some(), "{rule:?} is not needed");
            });
        }
    });
}
