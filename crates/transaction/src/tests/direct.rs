//! Votes that backups vouch for directly.

use std::cell::RefCell;
use std::rc::Rc;

use super::cluster::{Cluster, millis, put};

/// The coordinator must refuse the commit if one of those definitions has been replaced by then.
#[test]
fn either_copy_of_a_vote_says_which_definitions_its_branch_has_used() {
    for is_half_lost in [false, true] {
        let cluster = &mut Cluster::start();
        cluster.run(millis(500));
        let participant = cluster.partition_on(1);
        let [_, backup, decider] = cluster.roles_in(participant);
        let piece = cluster.job(async |txn| {
            txn.rely_on(&[7]);
            put(txn, b"row", b"new").await.map(|()| Vec::new())
        });
        let known = Rc::new(RefCell::new(None));
        let noted = known.clone();
        let job = cluster.job(async move |txn| {
            txn.call_last(participant, piece.clone()).await?;
            noted.replace(Some(txn.relied_on()));
            Ok(Vec::new())
        });
        cluster.held.extend(is_half_lost.then_some((backup, decider)));
        cluster.spawn(cluster.client(decider).submit(cluster.partition_on(decider), job));
        cluster.until(millis(20), |_| known.borrow().is_some());
        assert_eq!(cluster.count("halves_paired"), u64::from(!is_half_lost));
        assert_eq!(known.take(), Some(vec![7]));
    }
}
