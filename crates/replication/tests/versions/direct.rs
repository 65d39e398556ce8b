//! Messages that reach a third node as soon as both replicas' disks have their record.

use shardline_replication::Status;
use shardline_replication::timeouts::FAILOVER;
use shardline_store::Batch;

use super::Cluster;
use super::rehearsals::{PARTITION, RELEASE};

impl Cluster {
    fn append_for(&mut self, primary: usize, receiver: usize) {
        let to = self.processes[receiver].node.address();
        let node = &mut self.processes[primary].node;
        let (barrier, owner) = (node.append(PARTITION, Batch::new()), node.owner(PARTITION));
        node.shards[owner].replication.send_when_durable(PARTITION, barrier, to, &7u8);
    }

    fn with_roles(release: u16) -> (Cluster, [usize; 3]) {
        let cluster = Cluster::of(&[release; 3]);
        let [primary, backup] = cluster.primary_and_backup();
        (cluster, [primary, backup, 3 - primary - backup])
    }
}

#[test]
fn a_message_arrives_in_two_hops() {
    let (mut cluster, [primary, _, third]) = Cluster::with_roles(RELEASE);
    cluster.append_for(primary, third);
    (0..2).for_each(|_| cluster.step());
    assert_eq!(cluster.processes[third].node.received.len(), 1);
}

#[test]
fn no_message_arrives_while_either_disk_lacks_its_record() {
    for slow in 0..2 {
        let (mut cluster, ranks @ [primary, _, third]) = Cluster::with_roles(RELEASE);
        cluster.stall_disk(ranks[slow]);
        cluster.append_for(primary, third);
        cluster.run(FAILOVER / 10);
        assert_eq!(cluster.processes[third].node.received, []);
    }
}

/// The old primary and the new backup each have a record that is on no other disk.
#[test]
fn halves_of_two_epochs_make_no_message() {
    let (mut cluster, [primary, backup, third]) = Cluster::with_roles(RELEASE);
    let [old, receiver] = [primary, third].map(|it| cluster.processes[it].node.me());
    cluster.append_for(primary, third);
    let mut late = Vec::new();
    for _ in 0..400 {
        for (from, packet) in cluster.take_turns() {
            if from == old && packet.to == receiver.node {
                late.push(packet);
            } else if (from == old) == (packet.to == old.node) {
                cluster.deliver(from, &packet);
            }
        }
    }
    cluster.stall_disk(backup);
    cluster.append_for(backup, third);
    (0..3).for_each(|_| cluster.step());
    late.iter().for_each(|packet| cluster.deliver(old, packet));
    cluster.step();
    assert_eq!(cluster.processes[third].node.received, []);
}

/// The receiver may run `cluster wait` before the primary has heard from its backup.
#[test]
fn what_has_arrived_directly_is_not_witnessed_until_the_arbiter_knows_of_it() {
    let (mut cluster, [primary, _, third]) = Cluster::with_roles(RELEASE);
    let statuses = |of: &Cluster| Vec::from_iter(of.processes.iter().map(|it| it.node.status()));
    cluster.run(FAILOVER);
    cluster.append_for(primary, third);
    let deaf = cluster.processes[primary].node.me().node;
    let mut late = Vec::new();
    for _ in 0..2 {
        for (from, packet) in cluster.take_turns() {
            match packet.to == deaf {
                true => late.push((from, packet)),
                false => cluster.deliver(from, &packet),
            }
        }
    }
    assert_eq!(cluster.processes[third].node.received.len(), 1);
    let earlier = statuses(&cluster);
    assert!(!Status::is_witnessed(&earlier, &earlier));
    late.iter().for_each(|(from, packet)| cluster.deliver(*from, packet));
    cluster.run(FAILOVER);
    assert!(Status::is_witnessed(&earlier, &statuses(&cluster)));
}
