//! What a start of every node at once costs each of them, in questions about histories.

use std::cell::RefCell;
use std::collections::BTreeMap;

use shardline_replication::{Config, NodeId};

use super::{Cluster, without};

const RELEASE: u16 = 7;
const NODES: usize = 32;
const STEPS_A_SECOND: u32 = 200;
/// `Message::Compare` and `Testify`.
const QUESTIONS: &[u8] = &[14, 24];
/// `Message::Compared`, `Testified` and `TestifiedOn`.
const ANSWERS: &[u8] = &[15, 25, 27];

fn restarted(is_copy: bool) -> Cluster {
    let mut cluster = Cluster::default();
    (0..NODES).for_each(|rank| cluster.start(rank, RELEASE).unwrap());
    cluster.processes[0].node.bootstrap(4 * NODES as u32).unwrap();
    cluster.settle();
    (0..NODES).for_each(|rank| cluster.start_with(rank, RELEASE, |it| Config { is_copy, ..it }));
    cluster
}

/// The most questions that a node gets in a second, once the first have passed.
fn steady_questions(cluster: &mut Cluster, away: &[NodeId]) -> u32 {
    let is_lost = |from, to| away.contains(&from) || away.contains(&to);
    cluster.run_losing(2 * STEPS_A_SECOND, |from, packet| is_lost(from, packet.to));
    let asked = RefCell::new(BTreeMap::<NodeId, u32>::new());
    cluster.run_losing(4 * STEPS_A_SECOND, |from, packet| {
        if !is_lost(from, packet.to) && without(&packet.bytes, QUESTIONS) != packet.bytes {
            *asked.borrow_mut().entry(packet.to).or_default() += 1;
        }
        is_lost(from, packet.to)
    });
    asked.into_inner().into_values().max().unwrap() / 4
}

#[test]
fn nodes_that_are_late_to_answer_are_not_swamped_with_questions() {
    let rates = [false, true].map(|is_copy| {
        let mut cluster = restarted(is_copy);
        cluster.lost = ANSWERS;
        let rate = steady_questions(&mut cluster, &[]);
        cluster.lost = &[];
        cluster.settle();
        rate
    });
    assert!(rates.iter().all(|&it| it <= 80), "{rates:?} a second");
}

#[test]
fn nodes_that_wait_for_the_last_to_start_do_not_swamp_each_other() {
    let mut cluster = restarted(false);
    let away = Vec::from_iter((0..NODES).map(|rank| cluster.id(rank)).min());
    let rate = steady_questions(&mut cluster, &away);
    cluster.settle();
    assert!(rate <= 80, "{rate} a second");
}
