//! What the gateway of a whole transaction reports.

use super::cluster::{Cluster, NODES, millis};
use crate::{Failure, FinalOutcome, Mode, OutcomeId, PartitionId};

/// Its gateway cancels a request that has seen two primaries lost. The first is a copy again before
/// the answer comes, which must not then look as if the client had canceled.
#[test]
fn a_request_that_was_given_up_for_its_lost_primaries_says_so_after_they_are_back() {
    let cluster = &mut Cluster::start();
    let route = |it: &Cluster, partition: PartitionId| it.nodes[0].routes()[partition.index()];
    let gateway = cluster.client(0).node();
    let is_elsewhere = |&it: &PartitionId| route(cluster, it).nodes().all(|node| node != gateway);
    let partition = (1..8).map(PartitionId).find(is_elsewhere).unwrap();
    let route = |it: &Cluster| route(it, partition);
    let holder = cluster.job(async |_| std::future::pending().await);
    let request = cluster.submit(partition, holder);
    cluster.run(millis(50));

    let (first, cut_off) = (route(cluster).primary, cluster.primary_of(partition));
    cluster.held = (0..NODES).flat_map(|rank| [(cut_off, rank), (rank, cut_off)]).collect();
    cluster.until(millis(20_000), |it| route(it).nodes().all(|node| node != first.node));
    cluster.run(millis(500));

    let second = route(cluster).primary;
    cluster.paused = Some(cluster.primary_of(partition));
    cluster.until(millis(20_000), |it| route(it).copies().all(|copy| copy != second));
    // The gateway is its backup now. It is replaced, and hears so before it hears the answer.
    let third = cluster.primary_of(partition);
    (cluster.paused, cluster.held) = (Some(0), vec![(third, 0)]);
    let is_back = |copy| [first, second].contains(&copy);
    cluster.until(millis(5000), |it| {
        it.nodes[third].routes()[partition.index()].copies().any(is_back)
    });
    cluster.paused = None;
    cluster.until(millis(5000), |it| route(it).copies().any(is_back));
    assert!(!request.is_done());
    cluster.held.clear();
    assert_eq!(cluster.wait(millis(5000), request), Err(Failure::Poison { partition }));
}

/// The first request is answered in vain. The second is held up on its way until its outcome is final.
#[test]
fn an_unknown_outcome_is_told_and_stays_so() {
    let cluster = &mut Cluster::start();
    let partition = (1..8).map(PartitionId).find(|&it| !cluster.roles_in(it).contains(&0)).unwrap();
    let inwards = Vec::from_iter((1..NODES).map(|rank| (rank, 0)));
    let both_ways = Vec::from_iter((1..NODES).flat_map(|rank| [(rank, 0), (0, rank)]));
    for (key, held, outcome) in
        [(b"a", inwards, FinalOutcome::Committed), (b"b", both_ways, FinalOutcome::Aborted)]
    {
        cluster.held = held;
        let request = cluster.submit(partition, cluster.putter(key, b"row"));
        let Err(Failure::Unknown { id: Some(id), .. }) = cluster.wait(millis(30_000), request)
        else {
            panic!("its gateway cannot know the outcome")
        };
        let id: OutcomeId = id.to_string().parse().unwrap();
        let ask = |cluster: &mut Cluster, id| {
            let client = cluster.client(1);
            let asked = cluster.spawn(async move { client.final_outcome(id).await });
            cluster.wait(millis(5000), asked)
        };
        let mut forged = id;
        forged.request.number += 1;
        assert_eq!(ask(cluster, forged), None);
        assert_eq!(ask(cluster, id), Some(Ok(outcome)));
        cluster.held.clear();
        cluster.run(millis(3000));
        cluster.transact(partition, cluster.putter(b"later", b"row"));
        assert_eq!(ask(cluster, id), Some(Ok(outcome)));
        let row = cluster.transact(partition, cluster.getter(key, Mode::Shared));
        assert_eq!(row == b"row", outcome == FinalOutcome::Committed);
    }
}
